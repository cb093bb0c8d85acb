package ingest_test

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Nobody watches the clock, so the edge takes the pause for a stall of its own.
func TestABatchThatLayUnreadThroughAStallIsNotHeardOnWaking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		farm, world, stalls := ingesttest.NewFarm(t, catalog.Reference(1, 1)), memnet.New(1), new(ingest.Stalls)
		edge, gateway := world.Host("edge", trust.Identity{Role: trust.Edge, Farm: 1}), world.Host("gateway", ingesttest.Gateway)
		anyone := func(trust.Identity) bool { return true }
		listener := edge.Listen("ingest", anyone)
		options := ingest.Options{Farm: 1, Counters: new(ingest.Counters), Log: slog.New(slog.DiscardHandler), Stalls: stalls}
		var serving sync.WaitGroup
		serving.Go(func() { ingest.Serve(t.Context(), listener, &ingesttest.Edge{Farm: farm}, options) })
		t.Cleanup(func() {
			serving.Wait()
			gateway.Close()
			edge.Close()
		})
		conn, err := gateway.Dial(t.Context(), "edge", "ingest", anyone)
		must(t, err)
		hello := batchproto.AppendJSON(nil, batchproto.TypeHello, batchproto.Hello{Version: 1, Turbine: 1, Components: []string{"gearbox"}})
		_, err = conn.Write(batchproto.AppendTimes(hello, batchproto.TypeOpen))
		must(t, err)
		time.Sleep(time.Second)

		began := stalls.UnreadSince()
		time.Sleep(9 * time.Second)
		waited := batchproto.Batch{Span: sample.Span{From: began, To: began + sample.Second}}
		_, err = conn.Write(waited.Append(nil))
		must(t, err)
		time.Sleep(100 * time.Millisecond)
		fresh := batchproto.Batch{Span: sample.Span{From: waited.Span.To, To: sample.Now() - sample.Millisecond}}
		sent := sample.Now()
		_, err = conn.Write(fresh.Append(nil))
		must(t, err)
		time.Sleep(100 * time.Millisecond)
		if got := farm.Entries(1); len(got) != 2 || got[0].Arrived != waited.Span.To || got[1].Arrived < sent {
			t.Errorf("the stall began at %v, and the entries are %+v", began, got)
		}
	})
}
