package mesh

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// The caller's own connections stay up, and the peer stays in reach.
func TestACallFailsSoonIfThePeerDropsItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world := memnet.New(1)
		start := func(name string) *Method[int, int] {
			m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
			echo := NewMethod(m, SourceFetch, func(_ context.Context, n int) (int, error) { return n, nil })
			work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
			return echo
		}
		a, b := start("a"), start("b")
		time.Sleep(time.Second)
		replies := (*b.mesh.peers.Load())["a"].lanes[1]
		replies.drop(nil) // The reply now waits in the queue for a beat.
		time.AfterFunc(Beat/2, func() { replies.drop(nil) })
		began := time.Now()
		if _, err := a.Call(ctx, "b", 7); !errors.Is(err, ErrUnreachable) || time.Since(began) > 2*Beat {
			t.Errorf("it gave %v after %v", err, time.Since(began))
		}
		if got, err := a.Call(ctx, "b", 8); got != 8 || err != nil {
			t.Errorf("the next call gave %d, %v", got, err)
		}
	})
}

// So an edge can tell that a fellow runs an earlier release.
func TestACallThatAnEdgeLacksSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world := memnet.New(1)
		start := func(name string, kind Kind) *Method[int, int] {
			m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
			echo := NewMethod(m, kind, func(_ context.Context, n int) (int, error) { return n, nil })
			work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
			return echo
		}
		newer := start("a", Knows)
		start("b", SourceFetch)
		time.Sleep(time.Second)
		if _, err := newer.Call(ctx, "b", 7); !errors.Is(err, ErrUnknownCall) {
			t.Errorf("it gave %v", err)
		}
	})
}
