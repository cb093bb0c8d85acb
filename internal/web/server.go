// Package web serves the HTTP API of headquarters and of each farm. It and the packages under it own all
// conversion to and from package api, the checking of requests, authentication and
// the audit log. A node supplies a model.Backend, which only stores and fetches.
// This package has the table of routes, and those of the fleet's health and settings.
//
// No route answers without authentication, except the health checks, signing in and the
// pages' own files.
package web

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/alerts"
	"github.com/windsnap/windsnap/internal/web/cases"
	"github.com/windsnap/windsnap/internal/web/enrolment"
	"github.com/windsnap/windsnap/internal/web/hangup"
	"github.com/windsnap/windsnap/internal/web/rules"
	"github.com/windsnap/windsnap/internal/web/samples"
	"github.com/windsnap/windsnap/internal/web/serve"
	"github.com/windsnap/windsnap/internal/web/signin"
)

// Options is what a node gives Start.
type Options = serve.Options

// Server is one node's API.
type Server struct {
	*serve.Core
	handler  http.Handler
	http     *http.Server
	views    views
	siteCert *siteCertificate // Nil unless the settings name one.

	unwatched unwatchedCache

	signin    *signin.Server
	enrolment *enrolment.Server
	rules     *rules.Server
	alerts    *alerts.Server
	samples   *samples.Server
	cases     *cases.Server
}

func newServer(core *serve.Core, accounts *signin.Server) *Server {
	s := &Server{Core: core, signin: accounts, rules: rules.New(core)}
	s.enrolment = enrolment.New(core, s.signin, s.rules)
	s.alerts = alerts.New(core)
	s.samples = samples.New(core, s.alerts)
	s.cases = cases.New(core, accounts.Core, s.alerts, s.samples)
	return s
}

// Start serves the API until Close. Beyond loopback it serves only TLS.
func Start(o Options) (*Server, error) {
	core := serve.New(o)
	s := newServer(core, signin.New(core))
	s.handler = s.Guard(s.mux())
	if o.Fellows != nil {
		s.handler = s.shareWith(o.Fellows, s.handler)
	}
	if err := s.listen(); err != nil {
		s.Stop()
		return nil, fmt.Errorf("serve the API on %s: %w", o.Node.Web, err)
	}
	if s.HQ == nil {
		s.Work.Go(s.alerts.AnnounceShelves)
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
	s.http = newHTTPServer(s.handler, s.Log)
	s.http.TLSConfig = config
	watched := hangup.Watch(s.http, s.Listener)
	s.Work.Go(func() {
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
		var err error
		if s.siteCert, err = loadSiteCertificate(s.Node.WebCert, s.Node.WebKey, s.Log); err != nil {
			return nil, err
		}
		get := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.siteCert.get(), nil }
		return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: get}, nil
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
	s.Stop()
	var err error
	if s.http != nil {
		err = s.http.Close()
	}
	s.Work.Wait()
	return err
}

// ServeRegistrar admits and renews machines on a listener, until Close. It needs Options.Creds.
func (s *Server) ServeRegistrar(l net.Listener, authority *trust.Authority) {
	s.enrolment.ServeRegistrar(l, authority)
}
