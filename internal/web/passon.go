package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/hangup"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/signin"
)

// A headquarters machine that is catching up passes requests on whole. The one that answers also decides who is let in.

// passedPaths leaves out the pages' files, and what is about this machine.
var passedPaths = []string{api.Prefix, "/signin/", signin.CompanyPath}

func newHTTPServer(handler http.Handler, log *slog.Logger) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
}

// shareWith answers the requests that fellows pass on, and returns a handler that passes its own on when it must.
func (s *Server) shareWith(fellows model.Fellows, own http.Handler) http.Handler {
	server := newHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r = r.WithContext(r.Context())
		if r.RemoteAddr, r.TLS = r.Header.Get("X-Forwarded-For"), nil; r.Header.Get("X-Forwarded-Proto") == "https" {
			r.TLS = &tls.ConnectionState{}
		}
		own.ServeHTTP(w, r)
	}), s.Log)
	listener := fellows.PassedOn()
	context.AfterFunc(s.Life, func() { server.Close() })
	s.Work.Go(func() { _ = server.Serve(listener) }) // It ends with the machine.

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var conn net.Conn
		if slices.ContainsFunc(passedPaths, func(prefix string) bool { return strings.HasPrefix(r.URL.Path, prefix) }) {
			conn = fellows.StandIn(r.Context())
		}
		if conn != nil {
			defer conn.Close()
		}
		if conn == nil || s.hasSetupToken(r) || hangup.Came(r) {
			own.ServeHTTP(w, r)
		} else {
			s.proxy(conn).ServeHTTP(w, r)
		}
	})
}

// hasSetupToken reports whether a request has the token that only this machine knows.
func (s *Server) hasSetupToken(r *http.Request) bool {
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	setup, _ := new(access.State).Setup(s.FS, s.Node.Data)
	return setup != nil && bytes.Equal(setup.Token, access.Digest(strings.TrimSpace(token)))
}

func (s *Server) proxy(conn net.Conn) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.RawQuery = "http", "fellow", r.In.URL.RawQuery
			r.SetXForwarded()
		},
		Transport: &http.Transport{
			DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }, DisableKeepAlives: true, DisableCompression: true,
		},
		// A change may have been made, so no status would be true.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		ErrorLog:     slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
}
