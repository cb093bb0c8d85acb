package ingesttest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Token belongs to Gateway on every edge.
const Token = "test-token"

// Gateway may send for turbines 1 and 2.
var Gateway = trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateway", Turbines: []int{1, 2}}

// Field returns the field inputs of one more edge.
func (l *Log) Field() *field.Inputs {
	return field.New(field.Options{
		Farm: 1, Sink: l, Counters: new(ingest.Counters), Log: slog.New(slog.DiscardHandler),
		Token: func(token string) (trust.Identity, bool) { return Gateway, token == Token },
	})
}

// Port is a field protocol's server on loopback.
type Port struct {
	*Log
	Addr     string
	Counters *ingest.Counters
	// Credentials are Gateway's, and Client trusts the server without showing them.
	Credentials *trust.Credentials
	Client      *tls.Config
}

// ServeField runs a server until the test ends.
func (l *Log) ServeField(serve func(context.Context, net.Listener, *tls.Config, *field.Inputs)) *Port {
	check := func(err error) {
		if err != nil {
			l.t.Fatal(err)
		}
	}
	authority, err := trust.NewAuthority()
	check(err)
	edge, err := authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge-1"}, "127.0.0.1")
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	in := l.Field()
	p := &Port{Log: l, Counters: in.Counters, Addr: listener.Addr().String(), Client: &tls.Config{RootCAs: edge.Pool()}}
	p.Credentials, err = authority.Issue(Gateway)
	check(err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		serve(l.t.Context(), listener, field.TLS(edge), in)
	}()
	l.t.Cleanup(func() { <-done })
	return p
}
