package edge

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEdgeThatWasFrozenVouchesForNothingUntilItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freeze, behind atomic.Bool
		var barriers atomic.Int64
		led := func() bool {
			if freeze.Swap(false) {
				behind.Store(true)
				time.Sleep(6 * time.Second)
			}
			return true
		}
		barrier := func(ctx context.Context) error {
			barriers.Add(1)
			if behind.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		var c currency
		go c.keep(t.Context(), led, barrier)

		time.Sleep(10 * time.Second)
		if !c.holds() || barriers.Load() != 1 {
			t.Fatalf("in a calm farm it holds: %v, after %d proofs", c.holds(), barriers.Load())
		}
		freeze.Store(true)
		time.Sleep(5 * time.Second)
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			if c.holds() {
				t.Fatal("it vouches for what it lacks")
			}
		}
		behind.Store(false)
		time.Sleep(2 * currentFor)
		if !c.holds() {
			t.Error("it has caught up, and still doesn't say so")
		}
	})
}
