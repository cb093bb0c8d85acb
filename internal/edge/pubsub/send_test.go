package pubsub

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// A batch that waits for its successor still arrives, whatever comes next or doesn't.
func TestWaitingBatchIsNeverLeftBehind(t *testing.T) {
	const each = 100 * sample.Millisecond
	for name, c := range map[string]struct {
		ends   []sample.Time // In batches.
		closes bool
		behind sample.Time // How long before the session the first batch starts.
	}{
		"a pair":              {ends: []sample.Time{1, 2}},
		"an odd one":          {ends: []sample.Time{1, 2, 3}},
		"a gap after it":      {ends: []sample.Time{1, 3, 4}},
		"a short replay":      {ends: []sample.Time{1, 2, 3}, behind: 5 * sample.Second},
		"a replay with a gap": {ends: []sample.Time{1, 2, 3, 5, 6}, behind: 5 * sample.Second},
		"a replay catches up": {ends: []sample.Time{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}, behind: 2350 * sample.Millisecond},
		"the session ends":    {ends: []sample.Time{1}, closes: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shard, start := history.Shard{Turbine: 1}, sample.Now()+sample.Second-c.behind
				n := startAlone(t, shard)
				time.Sleep(time.Second)
				var acked atomic.Int64
				session, _, err := n.Open(t.Context(), ingest.Source{Turbine: 1}, func(batches int) { acked.Store(int64(batches)) })
				if err != nil {
					t.Fatal(err)
				}
				var sent sample.Spans
				for i, end := range c.ends {
					b := ingest.Batch{Span: sample.Span{From: start + (end-1)*each, To: start + end*each}}
					if i > 0 && c.ends[i-1] != end-1 {
						b.Before = records.SourceDropped
					}
					b.Runs = (&sample.Run{Sensors: 1, Count: 1, Seq: uint64(end), Start: b.Span.To, Values: make([]byte, 4)}).Append(nil)
					time.Sleep(time.Duration(b.Span.To - sample.Now()))
					if sent = sent.Add(b.Span); session.Append(&b) != nil {
						t.Fatal("a batch was refused")
					}
				}
				if c.closes {
					session.Close()
				}
				time.Sleep(time.Second)
				found, rows := n.Store.Read(shard, 0, sample.Span{To: sample.Forever}), 0
				for r := range sample.Runs(found.Runs()) {
					rows += r.Count
				}
				if !slices.Equal(found.Covered(), sent) || rows != len(c.ends) {
					t.Errorf("the holder has %d samples in %v, of %d in %v", rows, found.Covered(), len(c.ends), sent)
				}
				if !c.closes && int(acked.Load()) != len(c.ends) {
					t.Errorf("%d of %d batches were acknowledged", acked.Load(), len(c.ends))
				}
			})
		})
	}
}

// startAlone runs a farm of one edge, with one shard that no rule reads.
func startAlone(t *testing.T, shard history.Shard) *Node {
	const self = "edge"
	log := slog.New(slog.DiscardHandler)
	store := must.Get(history.Open(history.Options{FS: vfs.NewMem(), Dir: "data", Log: log}))
	m := mesh.New(self, 1, memnet.New(1).Host(self, trust.Identity{Role: trust.Edge, Farm: 1, Name: self}), log)
	n := New(Options{Self: self, Mesh: m, Store: store, Led: func() bool { return true }, Started: time.Now(), Log: log})
	n.SetRouting(&Routing{
		Member: state.Member{Role: state.Live}, Live: []string{self}, Layout: history.Layout{0},
		routes: map[history.Shard]*route{shard: {holders: []string{self}, live: 1}}, turbines: map[int][]history.Shard{shard.Turbine: {shard}},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var work sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		work.Wait()
	})
	work.Go(func() { m.Run(ctx, func() map[string]string { return nil }) })
	work.Go(func() { n.Run(ctx) })
	return n
}
