// Package signin says who is calling, and serves sessions, people and tokens.
package signin

import (
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// Server answers this package's routes.
type Server struct {
	*serve.Core
	accounts atomic.Pointer[decodedAccess]
	throttle access.Throttle
	unshared unsharedSessions
	asking   singleflight.Group // By session.
}

// New returns one machine's Server.
func New(core *serve.Core) *Server {
	return &Server{Core: core}
}
