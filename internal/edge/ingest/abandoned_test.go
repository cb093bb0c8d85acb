package ingest_test

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// pipes is a listener of the connections that are put in it.
type pipes chan net.Conn

func (l pipes) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipes) Close() error {
	close(l)
	return nil
}

func (pipes) Addr() net.Addr { return nil }

func TestABacklogLeavesTheGateWithItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		must(t, err)
		edgeCreds, err := authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge-1"})
		must(t, err)
		gatewayCreds, err := authority.Issue(ingesttest.Gateway)
		must(t, err)
		options := ingest.Options{
			Farm: 1, Credentials: edgeCreds, Counters: new(ingest.Counters), Log: slog.New(slog.DiscardHandler),
			Gate: ingest.NewGate(2, func(context.Context) {}), // It is not run, so it gives no turns.
		}
		listener := make(pipes)
		go ingest.Serve(t.Context(), listener, &ingesttest.Edge{Farm: ingesttest.NewFarm(t, catalog.Reference(1, 1))}, options)
		near, far := net.Pipe()
		listener <- far

		out := batchproto.AppendJSON(nil, batchproto.TypeHello, batchproto.Hello{Version: 1, Turbine: 1, Components: []string{"gearbox"}})
		out = batchproto.AppendTimes(out, batchproto.TypeOpen)
		for from := sample.Now() - sample.Minute; from < sample.Now()-30*sample.Second; from += 100 * sample.Millisecond {
			batch := batchproto.Batch{Span: sample.Span{From: from, To: from + 100*sample.Millisecond}}
			out = batch.Append(out)
		}
		config := gatewayCreds.ClientConfig()
		config.DynamicRecordSizingDisabled = true // So the edge reads all of it at once.
		conn := tls.Client(near, config)
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, err = conn.Write(out)
		must(t, err)

		time.Sleep(5 * time.Second)
		if open := options.Counters.Sources.Load(); open != 1 {
			t.Fatalf("the edge serves %d connections while the gateway waits", open)
		}
		must(t, near.Close())
		time.Sleep(2 * time.Second)
		if options.Counters.Sources.Load() != 0 {
			t.Error("the edge still takes in the backlog of a gateway that left 2 s ago")
		}
	})
}
