package ingesttest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Token belongs to Gateway on every Site.
const Token = "test-token"

// Gateway may send for turbines 1 and 2.
var Gateway = trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateway", Turbines: []int{1, 2}}

// Field starts an edge's field inputs, until the test ends.
func (s *Site) Field(edge string) *field.Inputs {
	in := field.Start(field.Options{
		Name: edge, Farm: 1, Sink: s.Edges[edge], Ledger: &s.Ledger, Net: s.Hosts[edge], Counters: &s.Counters, Log: slog.New(slog.DiscardHandler),
		Token: func(token string) (trust.Identity, bool) { return Gateway, token == Token },
	})
	s.t.Cleanup(in.Close)
	return in
}

// Port is a field protocol's server on loopback.
type Port struct {
	*Site
	Addr string
	// Credentials are Gateway's, and Client trusts the server without showing them.
	Credentials *trust.Credentials
	Client      *tls.Config
}

// ServeField runs a server on edge-2 of two. Every turbine's home is edge-1, so its
// samples cross the farm's network.
func (f *Farm) ServeField(serve func(context.Context, net.Listener, *tls.Config, *field.Inputs)) *Port {
	check := func(err error) {
		if err != nil {
			f.t.Fatal(err)
		}
	}
	authority, err := trust.NewAuthority()
	check(err)
	edge, err := authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge-2"}, "127.0.0.1")
	check(err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	p := &Port{Site: f.Serve(2), Addr: l.Addr().String(), Client: &tls.Config{RootCAs: edge.Pool()}}
	p.Credentials, err = authority.Issue(Gateway)
	check(err)
	p.Field("edge-1")
	in, done := p.Field("edge-2"), make(chan struct{})
	go func() {
		defer close(done)
		serve(f.t.Context(), l, field.TLS(edge), in)
	}()
	f.t.Cleanup(func() { <-done })
	return p
}
