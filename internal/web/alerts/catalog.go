package alerts

import "github.com/windsnap/windsnap/internal/web/serve"

// ShowCatalog gives the catalogue of an alert's record. Its rule's numbers don't single that out,
// since a headquarters that has lost its archive gives them out again.
func (s *Server) ShowCatalog(c *serve.Call) (any, error) {
	a, err := s.FindAlert(c, c.PathValue("alert"))
	if err != nil {
		return nil, err
	}
	scope, err := s.Scope(&a)
	if err != nil {
		return nil, err
	}
	return scope.Catalog, nil
}
