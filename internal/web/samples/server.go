// Package samples serves what snapshots hold: their descriptions, plots, downloads and exports.
package samples

import (
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Server answers this package's routes.
type Server struct {
	*serve.Core
	alerts   *alerts.Server
	channels assemble.Channels
}

// New returns one machine's Server.
func New(core *serve.Core, alerts *alerts.Server) *Server {
	return &Server{Core: core, alerts: alerts}
}
