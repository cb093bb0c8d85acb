// Package web serves the HTTP API of headquarters and of each farm. It owns all
// conversion to and from package api, the checking of requests, authentication and
// the audit log. A node supplies a model.Backend, which only stores and fetches.
//
// No route answers without authentication, except the health checks, signing in and the
// pages' own files.
package web

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/hangup"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Options is what a node gives Start.
type Options struct {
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

// Server is one node's API.
type Server struct {
	Options
	hq      model.Headquarters // Nil at a farm.
	handler http.Handler
	http    *http.Server

	ctx     context.Context // Ends at Close.
	stop    context.CancelFunc
	closing sync.RWMutex // Orders work.Add before work.Wait.
	work    sync.WaitGroup

	accounts  atomic.Pointer[decodedAccess]
	throttle  access.Throttle
	unshared  unsharedSessions
	lastAudit atomic.Int64

	queues
	shared   sharedSlices
	names    vocabularies
	channels assemble.Channels
	// estimates belongs to whoever is editing.
	estimates *estimates
}

// Start serves the API until Close. Beyond loopback it serves only TLS.
func Start(o Options) (*Server, error) {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	s := &Server{Options: o, queues: newQueues()}
	s.hq, _ = o.Backend.(model.Headquarters)
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.handler = s.guard(s.mux())
	if err := s.listen(); err != nil {
		s.stop()
		return nil, fmt.Errorf("serve the API on %s: %w", o.Node.Web, err)
	}
	if s.hq == nil {
		s.work.Go(s.announceShelves)
	}
	return s, nil
}

func (s *Server) listen() (err error) {
	if s.Listener == nil {
		if s.Node.Web == "" {
			return nil
		}
		if s.Listener, err = net.Listen("tcp", s.Node.Web); err != nil {
			return err
		}
	}
	config, err := s.tlsConfig()
	if err != nil {
		return errors.Join(err, s.Listener.Close())
	}
	s.http = &http.Server{
		Handler: s.handler, TLSConfig: config,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	watched := hangup.Watch(s.http, s.Listener)
	s.work.Go(func() {
		var err error
		if config == nil {
			err = s.http.Serve(watched)
		} else {
			err = s.http.ServeTLS(watched, "", "")
		}
		if !errors.Is(err, http.ErrServerClosed) {
			s.Log.Error("the API has stopped", "err", err)
		}
	})
	return nil
}

// tlsConfig returns nil where plain HTTP is allowed. It goes by the address that
// was bound, and not by the setting, which may be a name for anything.
func (s *Server) tlsConfig() (*tls.Config, error) {
	if s.Node.WebCert != "" || s.Node.WebKey != "" {
		cert, err := tls.LoadX509KeyPair(s.Node.WebCert, s.Node.WebKey)
		if err != nil {
			return nil, fmt.Errorf("load web_cert and web_key: %w", err)
		}
		return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{cert}}, nil
	}
	if addr, ok := s.Listener.Addr().(*net.TCPAddr); ok && addr.IP.IsLoopback() {
		return nil, nil
	}
	if s.Creds == nil {
		var err error
		if s.Creds, err = trust.Load(s.Node.Data); err != nil {
			return nil, fmt.Errorf("an address beyond loopback needs a certificate: %w", err)
		}
	}
	return s.Creds.WebConfig(), nil
}

// Handler returns the whole API, authentication included.
func (s *Server) Handler() http.Handler { return s.handler }

// Close ends every request, and returns when no handler is using the Backend.
func (s *Server) Close() error {
	s.closing.Lock()
	s.stop()
	s.closing.Unlock()
	var err error
	if s.http != nil {
		err = s.http.Close()
	}
	s.work.Wait()
	return err
}

// guard does what every request needs, whatever its route.
func (s *Server) guard(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		if origins.Check(r) != nil {
			s.fail(w, r, forbidden("a page of another site may not change anything here"))
			return
		}
		if !s.enter() {
			s.fail(w, r, unavailable("this machine is stopping"))
			return
		}
		defer s.work.Done()
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (s *Server) enter() bool {
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.work.Add(1)
	return true
}
