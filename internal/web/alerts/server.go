// Package alerts serves alerts: their lists and live feed, shelves, reviews and snapshots by hand.
package alerts

import (
	"github.com/windsnap/windsnap/internal/web/serve"
	"github.com/windsnap/windsnap/internal/web/signin"
)

// Server answers this package's routes.
type Server struct {
	*serve.Core
	signin *signin.Server
	shared sharedSlices
}

// New returns one machine's Server.
func New(core *serve.Core, signin *signin.Server) *Server {
	return &Server{Core: core, signin: signin}
}
