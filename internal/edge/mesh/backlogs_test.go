package mesh

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func TestWorkedOffWaitsForEarlierMessagesAndTheWorkThatTheyQueue(t *testing.T) {
	const messages = 50
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world := memnet.New(1)
		var handled, worked atomic.Int32
		start := func(name string, workOff func(context.Context)) *Backlogs {
			m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
			m.Handle(KeepOffer, func(string, []byte) {
				time.Sleep(time.Millisecond)
				handled.Add(1)
			})
			backlogs := NewBacklogs(m, workOff)
			work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
			return backlogs
		}
		a := start("a", func(context.Context) {})
		start("b", func(context.Context) {
			queued := handled.Load()
			time.Sleep(time.Millisecond)
			worked.Store(queued)
		})
		time.Sleep(time.Second)
		for range messages {
			a.mesh.SendRecord("b", KeepOffer, 1)
		}
		if a.WorkedOff(ctx); worked.Load() != messages {
			t.Errorf("it returned when %d of %d had been worked off", worked.Load(), messages)
		}
	})
}

func TestUnreadIsJoinedOnceAndFollowsEachWordAndItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBacklogs(New("a", 1, nil, slog.Default()), nil)
		tell := func(edge string, from sample.Time) {
			b.receive(edge, records.Marshal(Unread{1: {Kinds: sample.KindsOf(0), From: from}}))
		}
		expect := func(want sample.Time) {
			t.Helper()
			if got := b.Unread().From(sample.Group{Turbine: 1}); got != want {
				t.Fatalf("it is unread from %d, want %d", got, want)
			}
		}
		expect(sample.Forever)
		tell("b", 10)
		time.Sleep(2 * time.Second)
		tell("c", 20)
		expect(10)
		if count := testing.AllocsPerRun(10, func() { b.Unread() }); count > 0 {
			t.Errorf("asking again takes %v allocations", count)
		}
		time.Sleep(unreadFor - 2*time.Second)
		expect(20)
		time.Sleep(2 * time.Second)
		expect(sample.Forever)
	})
}
