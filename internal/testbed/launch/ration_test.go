package launch

import (
	"testing"
	"time"
)

// A process with some busy threads follows its allowance for a minute. Once, it is stopped half a second late.
func TestAnAllowanceGivesItsCoresInShortSlices(t *testing.T) {
	for _, cores := range []float64{0.03, 0.3, 0.9} {
		for _, busy := range []time.Duration{1, 2} {
			const overrun = 500 * time.Millisecond
			var now time.Time
			var used, frozen, longest time.Duration
			a := &allowance{cores: cores, threads: 2}
			for slice := range time.Minute / sliceEvery {
				run := min(a.nextSlice(now, used), sliceEvery)
				if slice == 100 {
					run = overrun
				}
				if run > 0 {
					frozen = 0
				}
				frozen += max(0, sliceEvery-run)
				now, used, longest = now.Add(max(run, sliceEvery)), used+busy*run, max(longest, frozen)
			}
			got := (used - busy*overrun).Seconds() / time.Minute.Seconds()
			if got < 0.99*cores || got > 1.01*cores || longest > 3*sliceEvery {
				t.Errorf("with %d busy threads, %v cores came to %.4f, and it was frozen for up to %v", busy, cores, got, longest)
			}
		}
	}
}
