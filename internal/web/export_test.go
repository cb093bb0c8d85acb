package web

// AllRoutes lets a test try every route, also those that are added later.
func (s *Server) AllRoutes() []Route { return s.routes() }
