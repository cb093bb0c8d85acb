package chans

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestEveryFallsOnMultiplesUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const d = 100 * time.Millisecond
		ctx, cancel := context.WithCancel(t.Context())
		start := time.Now().Truncate(d)
		time.Sleep(37 * time.Millisecond)
		ticks := Every(ctx, d)
		expect := func(at time.Duration) {
			t.Helper()
			if <-ticks; time.Since(start) != at {
				t.Fatalf("a tick came at %v, not %v", time.Since(start), at)
			}
		}
		expect(d)
		expect(2 * d)
		time.Sleep(3*d + d/2)
		expect(5*d + d/2) // One for the three that were missed.
		expect(6 * d)
		cancel()
		if time.Sleep(3 * d); len(ticks) > 0 {
			t.Error("a tick came after the end")
		}
	})
}
