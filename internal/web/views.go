package web

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// viewsKept bounds the sets of farms whose routes are kept.
const viewsKept = 256

// views has the routes of callers who are limited to some farms, by those farms and then by pattern.
type views struct {
	mu     sync.Mutex
	routes map[string]map[string]http.Handler
}

// forCaller serves a route as the caller may see the fleet.
func (s *Server) forCaller(route Route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if who, _ := r.Context().Value(serve.CallerKey{}).(api.Caller); len(who.Farms) > 0 {
			s.view(who.Farms)[route.Pattern].ServeHTTP(w, r)
			return
		}
		route.Handler.ServeHTTP(w, r)
	})
}

func (s *Server) view(farms []int) map[string]http.Handler {
	v, key := &s.views, fmt.Sprint(farms)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.routes[key] == nil {
		if v.routes == nil || len(v.routes) >= viewsKept {
			v.routes = map[string]map[string]http.Handler{}
		}
		v.routes[key] = map[string]http.Handler{}
		for _, route := range newServer(s.LimitedTo(farms), s.signin).routes() {
			v.routes[key][route.Pattern] = route.Handler
		}
	}
	return v.routes[key]
}
