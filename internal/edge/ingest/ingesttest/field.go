package ingesttest

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Token belongs to Gateway on every edge.
const Token = "test-token"

// Gateway may send for turbines 1 and 2.
var Gateway = trust.Identity{Role: trust.Gateway, Farm: 1, Name: "gateway", Turbines: []int{1, 2}}

// taker is one edge's way to the log. It names itself in the entries that it takes.
type taker struct {
	*Log
	id uint64
}

var takers atomic.Uint64

func (t taker) Add(ctx context.Context, gateway string, e log.Entry, kept func()) error {
	e.ID.Taker = t.id
	return t.Log.Add(ctx, gateway, e, kept)
}

// Field returns the field inputs of one more edge.
func (l *Log) Field() *field.Inputs { return l.inputsOf(l) }

// OwnField is Field, for an edge whose entries have a taker of their own.
func (l *Log) OwnField() *field.Inputs { return l.inputsOf(taker{l, takers.Add(1)}) }

func (l *Log) inputsOf(sink field.Sink) *field.Inputs {
	in := field.New(field.Options{
		Farm: 1, Sink: sink, Counters: new(ingest.Counters), Log: slog.New(slog.DiscardHandler),
		Token:   func(token string) (trust.Identity, bool) { return Gateway, token == Token },
		Gateway: l.recordOf,
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.edges = append(l.edges, in)
	return in
}

func (l *Log) recordOf(who trust.Identity) field.Gateway {
	record := *cmp.Or(l.Record.Load(), &field.Gateway{})
	record.Name = cmp.Or(record.Name, who.Name)
	return record
}

// Port is a field protocol's server.
type Port struct {
	*Log
	Addr string
	// Dial makes a connection to it, without TLS.
	Dial     func(context.Context) (net.Conn, error)
	Counters *ingest.Counters
	// Credentials are Gateway's, and Client trusts the server without showing them.
	Credentials *trust.Credentials
	Client      *tls.Config
}

// FieldServer is a field protocol's Serve.
type FieldServer func(context.Context, net.Listener, *tls.Config, *field.Inputs)

const loopback = "127.0.0.1"

var firstEdge = trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge-1"}

// ServeField runs a server on a network in memory until the test ends. Use it in virtual time,
// since a server has time limits, restates values each second, and notices when it has stood still.
func (l *Log) ServeField(serve FieldServer) *Port {
	world := memnet.New(1)
	edge, gateway := world.Host(loopback, firstEdge), world.Host("gateway", Gateway)
	l.t.Cleanup(edge.Close)
	l.t.Cleanup(gateway.Close)
	p := l.serveOn(edge.Listen(service, anyone), serve)
	p.Dial = func(ctx context.Context) (net.Conn, error) { return gateway.Dial(ctx, loopback, service, anyone) }
	return p
}

// ServeFieldOnLoopback runs a server on a real socket until the test ends, for others' programs and for benchmarks.
func (l *Log) ServeFieldOnLoopback(serve FieldServer) *Port {
	p := l.serveOn(must.Get(net.Listen("tcp", loopback+":0")), serve)
	p.Dial = func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", p.Addr) }
	return p
}

func (l *Log) serveOn(listener net.Listener, serve FieldServer) *Port {
	authority, in := must.Get(trust.NewAuthority()), l.Field()
	edge := must.Get(authority.Issue(firstEdge, loopback))
	p := &Port{
		Log: l, Counters: in.Counters, Addr: listener.Addr().String(),
		Credentials: must.Get(authority.Issue(Gateway)), Client: &tls.Config{RootCAs: edge.Pool(), ServerName: loopback},
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		serve(l.t.Context(), listener, field.TLS(edge), in)
	}()
	l.t.Cleanup(func() { <-done })
	return p
}
