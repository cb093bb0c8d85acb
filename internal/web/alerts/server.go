// Package alerts serves alerts: their lists and live feed, shelves, reviews and snapshots by hand.
package alerts

import (
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Server answers this package's routes.
type Server struct {
	*serve.Core
	shared sharedSlices
}

// New returns one machine's Server.
func New(core *serve.Core) *Server {
	return &Server{Core: core}
}
