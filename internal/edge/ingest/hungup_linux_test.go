package ingest_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/socket"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// busyEdge hands each entry to a test, and reads no more until that lets it.
type busyEdge struct {
	*ingesttest.Edge
	entries chan log.Entry
	goOn    chan struct{}
}

func (e busyEdge) Add(_ context.Context, _ string, entry log.Entry, _ func()) error {
	e.entries <- entry
	<-e.goOn
	return nil
}

// shownListener lets a test see the edge's end of its connection.
type shownListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l shownListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

// dialBusyEdge returns a gateway's connection that is open for batches, and its socket.
func dialBusyEdge(t *testing.T) (busyEdge, shownListener, net.Conn, *tls.Conn) {
	t.Helper()
	authority, err := trust.NewAuthority()
	must(t, err)
	edgeCreds, err := authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge-1"})
	must(t, err)
	gatewayCreds, err := authority.Issue(ingesttest.Gateway)
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	listener := shownListener{l, make(chan net.Conn, 1)}
	edge := busyEdge{&ingesttest.Edge{Farm: ingesttest.NewFarm(t, catalog.Reference(1, 1))}, make(chan log.Entry, 2), make(chan struct{})}
	options := ingest.Options{Farm: 1, Credentials: edgeCreds, Counters: new(ingest.Counters), Log: slog.New(slog.DiscardHandler)}
	options.Gate = ingest.NewGate(2, func(context.Context) {})
	var serving sync.WaitGroup
	serving.Go(func() { ingest.Serve(t.Context(), listener, edge, options) })
	t.Cleanup(serving.Wait)

	raw, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	t.Cleanup(func() { raw.Close() })
	conn := tls.Client(raw, gatewayCreds.ClientConfig())
	hello := batchproto.AppendJSON(nil, batchproto.TypeHello, batchproto.Hello{Version: 1, Turbine: 1, Components: []string{"gearbox"}})
	_, err = conn.Write(batchproto.AppendTimes(hello, batchproto.TypeOpen))
	must(t, err)
	return edge, listener, raw, conn
}

func TestABatchThatIsReadAfterItsGatewayHasLeftIsNotHeardThen(t *testing.T) {
	for _, leaves := range []bool{true, false} {
		edge, listener, raw, conn := dialBusyEdge(t)
		began := sample.Now() - sample.Second
		first, second := batchproto.Batch{Span: sample.Span{From: began, To: began + 1}}, batchproto.Batch{Span: sample.Span{From: began + 1, To: began + 2}}
		_, err := conn.Write(second.Append(first.Append(nil)))
		must(t, err)
		<-edge.entries
		busyFrom := sample.Now()
		if leaves {
			must(t, raw.(*net.TCPConn).CloseWrite())
			for conn := <-listener.accepted; !socket.HasEnded(conn); {
				time.Sleep(time.Millisecond)
			}
		}
		time.Sleep(time.Millisecond)
		close(edge.goOn)
		// An edge that this computer has stalled dates what it reads earlier in any case.
		if late := (<-edge.entries).Arrived - busyFrom; leaves && late > 0 || !leaves && late <= 0 && sample.Now()-began < sample.Second+ingest.LongStall {
			t.Errorf("with a gateway that leaves (%t), the batch arrived %v s after the edge became busy", leaves, late.Seconds())
		}
	}
}

func TestABusyEdgeStillReadsTheLastBatchesOfAGatewayThatHasDied(t *testing.T) {
	t.Parallel()
	edge, _, raw, conn := dialBusyEdge(t)
	began := sample.Now()
	batch := func(i sample.Time) *batchproto.Batch {
		return &batchproto.Batch{Span: sample.Span{From: began + i, To: began + i + 1}}
	}
	_, err := conn.Write(batch(0).Append(nil))
	must(t, err)
	<-edge.entries
	_, err = conn.Write(batch(2).Append(batch(1).Append(nil)))
	must(t, err)
	must(t, raw.Close())
	time.Sleep(12 * time.Second) // The edge fails to send a status, and those batches become a backlog.
	close(edge.goOn)
	for i := range sample.Time(2) {
		select {
		case e := <-edge.entries:
			if want := batch(i + 1).Span; e.Span != want {
				t.Fatalf("the edge took %v, and not %v", e.Span, want)
			}
		case <-time.After(10 * time.Second):
			t.Fatalf("the edge took %d of the 2 batches that had reached it", i)
		}
	}
}
