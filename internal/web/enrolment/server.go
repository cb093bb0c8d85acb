// Package enrolment serves join codes and certificates, and the registrar at which machines join and renew.
package enrolment

import (
	"github.com/windsnap/windsnap/internal/web/rules"
	"github.com/windsnap/windsnap/internal/web/serve"
	"github.com/windsnap/windsnap/internal/web/signin"
)

// Server answers this package's routes.
type Server struct {
	*serve.Core
	signin *signin.Server
	rules  *rules.Server
}

// New returns one machine's Server.
func New(core *serve.Core, signin *signin.Server, rules *rules.Server) *Server {
	return &Server{Core: core, signin: signin, rules: rules}
}
