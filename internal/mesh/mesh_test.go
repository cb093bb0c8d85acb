package mesh

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
	"github.com/windsnap/windsnap/internal/trust"
)

func TestOnlyTheOddClockIsWrong(t *testing.T) {
	statuses := map[string]Status{"a": {}, "b": {Clock: sample.Hour}, "c": {Clock: sample.Hour + sample.Second}}
	for name, want := range map[string]bool{"a": true, "b": false, "c": false} {
		if WrongClock(statuses, name) != want {
			t.Errorf("%s: wrong clock is %v", name, !want)
		}
	}
}

func TestPacesCallsAndACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world, addrs := memnet.New(1), map[string]string{"a": "a:1", "b": "b:1"}
		ctx, stop := context.WithCancel(t.Context())
		var work sync.WaitGroup
		got, meshes := make(chan byte, 8), map[string]*Mesh{}
		var double *Method[int, int]
		for _, name := range []string{"b", "a"} {
			host := world.Host(addrs[name], trust.Identity{Role: trust.Edge, Farm: 1, Name: name})
			defer host.Close()
			m := New(name, 1, host, slog.New(slog.DiscardHandler))
			m.Handle(FirstKind, func(_ string, body []byte) { got <- body[0] })
			double = NewMethod(m, FirstKind+1, func(_ context.Context, n int) (int, error) { return 2 * n, nil })
			meshes[name] = m
			work.Go(func() { m.Run(ctx, func() map[string]string { return addrs }) })
		}
		defer work.Wait()
		defer stop()
		a := meshes["a"]
		time.Sleep(2*time.Second + time.Millisecond)

		for _, c := range []struct {
			pace        Pace
			least, most time.Duration
		}{{OnBeat, 90 * time.Millisecond, 110 * time.Millisecond}, {Soon, 15 * time.Millisecond, 35 * time.Millisecond}, {Now, 0, 10 * time.Millisecond}} {
			time.Sleep(untilNext(Beat) + time.Millisecond)
			sent := time.Now()
			a.Send("b", FirstKind, c.pace, func(dst []byte) []byte { return append(dst, byte(c.pace)) })
			if body := <-got; body != byte(c.pace) || time.Since(sent) < c.least || time.Since(sent) > c.most {
				t.Errorf("pace %d: message %d came after %v", c.pace, body, time.Since(sent))
			}
		}
		if n, err := double.Call(ctx, "b", 21); n != 42 || err != nil {
			t.Errorf("the call gave %d, %v", n, err)
		}

		generation := a.Generation()
		world.Cut("a:1", "b:1") // One way: a still hears b.
		if _, err := double.Call(ctx, "b", 1); !errors.Is(err, ErrUnreachable) || a.Reachable("b") || meshes["b"].Reachable("a") {
			t.Errorf("across a cut, the call gave %v and the two still reach each other", err)
		}
		time.Sleep(5 * time.Second)
		world.Heal()
		time.Sleep(4 * time.Second)
		if !a.Reachable("b") || a.Generation() == generation {
			t.Errorf("after the cut: reachable %v, generation %d from %d", a.Reachable("b"), a.Generation(), generation)
		}
	})
}
