package mesh

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// withThree runs the meshes of a, b and c. prepare registers what each needs.
func withThree(t *testing.T, prepare func(*Mesh), test func(*memnet.World, map[string]*Mesh)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var work sync.WaitGroup
		defer work.Wait()
		defer cancel()
		world, addrs, meshes := memnet.New(1), map[string]string{"a": "a", "b": "b", "c": "c"}, map[string]*Mesh{}
		for name := range addrs {
			m := New(name, 1, world.Host(name, trust.Identity{Role: trust.Edge, Farm: 1, Name: name}), slog.New(slog.DiscardHandler))
			prepare(m)
			meshes[name] = m
			work.Go(func() { m.Run(ctx, func() map[string]string { return addrs }) })
		}
		time.Sleep(3*time.Second + step)
		test(world, meshes)
	})
}

func TestATripHasThePeersWorkOnEarlierMessages(t *testing.T) {
	var isStuck atomic.Bool
	withThree(t, func(m *Mesh) {
		m.Handle(KeepOffer, func(string, []byte) {
			for isStuck.Load() {
				time.Sleep(step)
			}
		})
	}, func(_ *memnet.World, meshes map[string]*Mesh) {
		told := func() map[string]time.Duration { return meshes["c"].Statuses()["a"].Pace.Trips }
		if len(told()) > 0 {
			t.Errorf("on a calm farm, a has told of %v", told())
		}
		isStuck.Store(true)
		meshes["a"].SendRecord("b", KeepOffer, 1)
		time.Sleep(time.Second)
		if trips := told(); len(trips) != 1 || trips["b"] < 600*time.Millisecond || trips["b"] > time.Second {
			t.Errorf("b has been stuck for a second, and a has told of %v", trips)
		}
		isStuck.Store(false)
		if time.Sleep(time.Second); len(told()) > 0 {
			t.Errorf("afterwards, a has told of %v", told())
		}
	})
}

func TestAShunnedPeerIsCalledOnlyWhileAnotherIsAway(t *testing.T) {
	methods := map[string]*Method[int, int]{}
	withThree(t, func(m *Mesh) {
		methods[m.self] = NewMethod(m, Probe, func(_ context.Context, n int) (int, error) {
			time.Sleep(time.Second)
			return n, nil
		})
	}, func(world *memnet.World, meshes map[string]*Mesh) {
		call := func() error {
			_, err := methods["a"].Call(context.Background(), "b", 1)
			return err
		}
		time.AfterFunc(Beat, func() { meshes["a"].Shun("b") })
		began, underWay, next := time.Now(), call(), call()
		if !errors.Is(underWay, ErrUnreachable) || !errors.Is(next, ErrUnreachable) || time.Since(began) != Beat {
			t.Errorf("calls to a shunned peer were answered, or took %v", time.Since(began))
		}
		world.Cut("c", "a")
		time.Sleep(time.Second)
		if err := call(); err != nil {
			t.Errorf("with c away: %v", err)
		}
	})
}

func TestASilentPeerGetsLongerWhileAllAreSlow(t *testing.T) {
	withThree(t, func(*Mesh) {}, func(world *memnet.World, meshes map[string]*Mesh) {
		meshes["a"].Allow(500 * time.Millisecond)
		world.Cut("c", "a")
		if time.Sleep(2 * time.Second); !meshes["a"].Reachable("c") {
			t.Error("c was given up within four usual waits")
		}
		if time.Sleep(time.Second); meshes["a"].Reachable("c") {
			t.Error("c was not given up")
		}
	})
}

func TestAStatusThatHasWaitedDoesNotPassForASlowClock(t *testing.T) {
	withThree(t, func(m *Mesh) {
		m.Handle(KeepOffer, func(string, []byte) { time.Sleep(3 * Beat) })
	}, func(_ *memnet.World, meshes map[string]*Mesh) {
		var worst time.Duration
		for range 150 {
			meshes["a"].SendRecord("b", KeepOffer, 1)
			time.Sleep(Beat)
			worst = min(worst, time.Duration(meshes["b"].Statuses()["a"].Clock))
		}
		if trip := meshes["b"].Statuses()["b"].Pace.Trips["a"]; trip < 5*time.Second || worst < -time.Second {
			t.Errorf("messages wait for %v, and the clock has seemed off by %v", trip, worst)
		}
	})
}
