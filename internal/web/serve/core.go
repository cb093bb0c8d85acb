// Package serve has what all of the API's routes share: reading requests, answering and refusing them,
// the queues that bound them, the audit log, and changes of the configuration.
package serve

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/limited"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Options is what a machine gives its API.
type Options struct {
	// Fellows is set at headquarters.
	Fellows model.Fellows
	Backend model.Backend
	Node    settings.Node
	Farm    int  // Zero at headquarters.
	Faults  bool // Serve the fault route, if Backend is an Injector.
	// FS holds Node.Data. Nil means the real disk.
	FS vfs.FS
	// Creds serve TLS, unless the site has a certificate of its own. Nil loads them
	// from Node.Data if they are needed.
	Creds *trust.Credentials
	// Listener, if set, is served in place of Node.Web. With neither, only Handler serves.
	Listener net.Listener
	Log      *slog.Logger
}

// Core is the part of one machine's API that every route uses.
type Core struct {
	Options
	HQ      model.Headquarters // Nil at a farm.
	Life    context.Context    // Ends at Stop.
	Work    sync.WaitGroup     // Counts the requests and loops that use the Backend.
	Names   Vocabularies
	Visible limited.Farms // Those that the Backend shows.
	queues

	stop      context.CancelFunc
	closing   sync.RWMutex // Orders Work.Add before Work.Wait.
	lastAudit *atomic.Int64
}

// New returns a Core that admits requests until Stop.
func New(o Options) *Core {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	s := &Core{Options: o, queues: newQueues(), lastAudit: new(atomic.Int64)}
	s.HQ, _ = o.Backend.(model.Headquarters)
	s.Life, s.stop = context.WithCancel(context.Background())
	return s
}

// LimitedTo returns a Core that knows only some farms. Its requests must have passed this one's Guard.
func (s *Core) LimitedTo(farms limited.Farms) *Core {
	view := &Core{Options: s.Options, Life: s.Life, Visible: farms, queues: s.queues, lastAudit: s.lastAudit}
	view.Backend = farms.Backend(s.Backend)
	view.HQ, _ = view.Backend.(model.Headquarters)
	return view
}

// Stop cancels every request, and admits no more.
func (s *Core) Stop() {
	s.closing.Lock()
	defer s.closing.Unlock()
	s.stop()
}

// Guard does what every request needs, whatever its route.
func (s *Core) Guard(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		if origins.Check(r) != nil {
			s.Fail(w, r, Forbidden("a page of another site may not change anything here"))
			return
		}
		if !s.enter() {
			s.Fail(w, r, Unavailable("this machine is stopping"))
			return
		}
		defer s.Work.Done()
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(s.Life, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (s *Core) enter() bool {
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.Life.Err() != nil {
		return false
	}
	s.Work.Add(1)
	return true
}
