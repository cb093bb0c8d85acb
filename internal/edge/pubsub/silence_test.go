package pubsub

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// A gateway that changes edge sends its unacknowledged batches again, and the primary has those.
func TestRepeatedBatchesAreNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const self = "edge"
		log, shard := slog.New(slog.DiscardHandler), history.Shard{Turbine: 1}
		store, err := history.Open(history.Options{FS: vfs.NewMem(), Dir: "data", Log: log})
		if err != nil {
			t.Fatal(err)
		}
		m := mesh.New(self, 1, memnet.New(1).Host(self, trust.Identity{Role: trust.Edge, Farm: 1, Name: self}), log)
		n := New(Options{Self: self, Mesh: m, Store: store, Led: func() bool { return true }, Started: time.Now(), Log: log})
		n.SetRouting(&Routing{
			Member: state.Member{Role: state.Live}, Live: []string{self},
			routes: map[history.Shard]*route{shard: {holders: []string{self}, live: 1}},
		})
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		work.Go(func() { n.Run(ctx) })

		const each = 100 * sample.Millisecond
		send := func(from, length sample.Time) {
			for end := from + each; end <= from+length; end += each {
				time.Sleep(time.Duration(each))
				n.receiveEntry(self, appendWords(nil, 1, 1, 1, uint64(end-each), uint64(end), 0, 0, 0, 0, shardKey(shard), 0))
			}
		}
		start := sample.Now()
		send(start, 20*sample.Second)
		for range 8 {
			send(start, 3*sample.Second)
			time.Sleep(3 * time.Second)
		}
		if silent := store.Facts(shard).Skipped; len(silent) > 0 {
			t.Errorf("%.1f s were declared silent while the gateway was sending", silent[0].Len().Seconds())
		}
		time.Sleep(mostLag + 2*leastPatience)
		if len(store.Facts(shard).Skipped) == 0 {
			t.Error("no silence was declared after the gateway had stopped")
		}
	})
}

func TestOnlyAnEdgeThatKeptItsStandingSawAnOutage(t *testing.T) {
	live, evicted := &Routing{Member: state.Member{Role: state.Live}}, &Routing{Member: state.Member{Role: state.Down, Since: 1}}
	for name, c := range map[string]struct {
		then   *Routing
		after  time.Duration
		outage bool
	}{
		"still live":                   {live, noticeEvery, true},
		"hears late of its eviction":   {evicted, noticeEvery, false},
		"evicted for some later fault": {evicted, 2 * leastPatience, true},
	} {
		var o outage
		lost := time.Now()
		back := lost.Add(7 * time.Second)
		o.note(live, false, lost)
		o.note(live, true, back)
		if o.note(c.then, c.then == live, back.Add(c.after)); o.ended.Equal(back) != c.outage {
			t.Errorf("%s: the outage ended at %v", name, o.ended)
		}
	}
}
