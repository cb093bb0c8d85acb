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
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

func TestMessageToAnUnknownPeerCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world, both := memnet.New(1), map[string]string{"a": "a", "b": "b"}
		var known, arrived atomic.Bool
		start := func(name string, members func() map[string]string) *Mesh {
			m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
			m.Handle(KeepOffer, func(string, []byte) { arrived.Store(true) })
			work.Go(func() { m.Run(ctx, members) })
			return m
		}
		start("b", func() map[string]string { return both })
		a := start("a", func() map[string]string {
			if known.Load() {
				return both
			}
			return nil
		})
		time.Sleep(time.Second)
		before := a.Generation("b")
		a.SendRecord("b", KeepOffer, 1)
		known.Store(true)
		time.Sleep(3 * Beat)
		if !arrived.Load() && a.Generation("b") == before {
			t.Error("a message was lost, and the generation didn't rise")
		}
	})
}

// Each pace keeps its bound, also on a lane that has just sent and would sit out the next beat.
func TestPacesKeepTheirBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world, arrived := memnet.New(1), make(chan struct{}, 1)
		start := func(name string) *Mesh {
			m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
			m.Handle(KeepOffer, func(string, []byte) { arrived <- struct{}{} })
			work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
			return m
		}
		a, _ := start("a"), start("b")
		time.Sleep(time.Second)
		takes := func(pace Pace) time.Duration {
			sent := time.Now()
			a.Send("b", KeepOffer, pace, func(dst []byte) []byte { return dst })
			<-arrived
			return time.Since(sent)
		}
		for pace, bound := range map[Pace]time.Duration{OnBeat: 2 * Beat, NextBeat: Beat, Soon: step} {
			for range 30 {
				time.Sleep(7 * time.Millisecond)
				wire := takes(Now)
				if took := takes(pace); took > bound+wire {
					t.Fatalf("pace %d took %v, and its bound is %v", pace, took, bound)
				}
			}
		}
	})
}

// The lane for calls has no heartbeats, so nothing else shows that its connection has gone.
func TestRestartedEdgeGetsItsFirstReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var work sync.WaitGroup
		defer work.Wait()
		world := memnet.New(1)
		start := func(name string, boot uint64) (echo *Method[int, int], powerOff func()) {
			ctx, cancel := context.WithCancel(t.Context())
			host := world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name})
			m := New(name, boot, host, slog.New(slog.DiscardHandler))
			echo = NewMethod(m, SourceFetch, func(_ context.Context, n int) (int, error) { return n, nil })
			work.Go(func() { m.Run(ctx, func() map[string]string { return map[string]string{"a": "a", "b": "b"} }) })
			return echo, func() {
				host.PowerOff()
				cancel()
			}
		}
		_, stopA := start("a", 1)
		defer stopA()
		_, stopB := start("b", 1)
		time.Sleep(time.Second)
		stopB()
		echo, stopB := start("b", 2)
		defer stopB()
		time.Sleep(time.Second)
		if got, err := echo.Call(t.Context(), "a", 7); got != 7 || err != nil {
			t.Errorf("got %d, %v", got, err)
		}
	})
}

// A new member counts towards a majority at once, so a farm may have no view until its leader reaches that one.
func TestAnEdgeThatIsAdmittedIsSoonInReach(t *testing.T) {
	for admitted := time.Second; admitted < 2*time.Second; admitted += 130 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			var work sync.WaitGroup
			defer work.Wait()
			defer cancel()
			world, began := memnet.New(1), time.Now()
			start := func(name string, before map[string]string) *Mesh {
				m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
				work.Go(func() {
					m.Run(ctx, func() map[string]string {
						if time.Since(began) < admitted {
							return before
						}
						return map[string]string{"a": "a", "b": "b", "new": "new"}
					})
				})
				return m
			}
			founders := map[string]string{"a": "a", "b": "b"}
			a := start("a", founders)
			start("b", founders)
			start("new", nil)
			time.Sleep(admitted + 5*Beat)
			if !a.Reachable("new") {
				t.Errorf("an edge that was admitted at %v is out of reach half a second later", admitted)
			}
		})
	}
}
