// Package rules serves rules, their coverage, and the catalogue that they are checked against.
package rules

import (
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Server answers this package's routes.
type Server struct {
	*serve.Core
	// estimates belongs to whoever is editing.
	estimates *estimates
}

// New returns one machine's Server.
func New(core *serve.Core) *Server {
	return &Server{Core: core}
}
