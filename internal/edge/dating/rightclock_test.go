package dating

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A look may come in the middle of a backlog, with any part of that settled. What it marks stays in the rules' coverage.
func TestNoLookMarksARightClocksBacklog(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 2))
		all := story(always(0), always(0), sample.Span{})[:500]
		queue, now, most, pause := slices.Clone(all[:350]), 35*second, oneOf(r, 1, 2, 5, 11, 40, 150), oneOf(r, ms, 10*ms, 30*ms)
		var samples []Sample
		for newestFirst := r.IntN(3) == 0; len(queue) > 0; now += pause {
			size := min(len(queue), most)
			first := len(queue) - size
			if !newestFirst {
				first = r.IntN(first + 1)
			}
			samples = append(samples, arriving(queue[first:first+size], now)...)
			queue = append(slices.Delete(queue, first, first+size), all[now/period:(now+pause)/period]...)
		}
		backlog := len(samples)
		samples = append(samples, all[now/period:]...)
		for range 8 {
			seen := slices.Clone(samples[:1+r.IntN(len(samples))])
			Periodic(seen, period, nil, Terms{Settled: seen[r.IntN(min(backlog, len(seen)))].Arrived - 1})
			if i := slices.IndexFunc(seen, func(s Sample) bool { return s.Unverified || s.Offset != 0 }); i >= 0 {
				t.Errorf("seed %d: %+v", *firstSeed+n, seen[i])
				break
			}
		}
	}
}

// A birth states the latest sample, and the backlog may have that too. Stamps jitter, and several messages share an arrival.
func TestNoLookMarksARightClocksBirth(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 5))
		all, jitter := inFlushesOf5(story(always(0), always(0), sample.Span{})[:900]), oneOf(r, 0, 10)
		for i := range all {
			all[i].Stamp += between(r, 0, jitter) * ms
		}
		backlog := 600 + r.IntN(49)
		now := sample.Time(backlog)*period + 50*ms
		sent := oneOf(r, 0, 570) // Before the birth.
		rest := shuffle(r, all[sent:backlog], oneOf(r, 3, 11, 150, 1000), now+between(r, 0, 1)*ms)
		samples := slices.Concat(arriving(all[:sent], now), arriving(all[backlog-1:backlog], now), rest, all[backlog:])
		for range 8 {
			through := samples[r.IntN(len(samples))].Arrived
			seen := slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return s.Arrived > through })
			Periodic(seen, period, nil, Terms{Settled: seen[r.IntN(len(seen))].Arrived - 1})
			if i := slices.IndexFunc(seen, func(s Sample) bool { return s.Unverified || s.Offset != 0 }); i >= 0 {
				t.Errorf("seed %d: %+v", *firstSeed+n, seen[i])
				break
			}
		}
	}
}
