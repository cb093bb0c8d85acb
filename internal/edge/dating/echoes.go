package dating

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A repeat that comes just when a clock that has stepped back would have sent it may be a steady sensor's second run.
// But a resend can come at any time, so that alone proves nothing. A sensor whose value keeps changing tells them apart, for its whole message.

// Echoes has, by arrival, what each message shows of that.
type Echoes map[sample.Time]echo

type echo struct {
	// around is the stamps around which it is a resend, since it repeats a sensor that is not steady.
	around sample.Span
	mixture
}

// Add takes one sensor's samples, in the order in which they came.
func (e Echoes) Add(samples []Sample, period sample.Time) {
	twice := stampedTwice(samples)
	if twice.Empty() {
		return
	}
	firsts, differs := map[sample.Time]int{}, map[sample.Time]bool{} // By stamp.
	for i, s := range samples {
		if first, had := firsts[s.Stamp]; had && samples[first].Says != s.Says {
			differs[s.Stamp] = true
		} else if !had && twice.Has(s.Stamp) {
			firsts[s.Stamp] = i
		}
	}
	step := usualStep(samples, period)
	if len(differs) > 0 {
		e.addMixtures(samples, step, firsts, differs)
	}
	for from, to := 0, 0; from < len(samples); from = to {
		var repeats []int
		repeatsLag, othersLag := sample.Forever, sample.Forever
		for ; to < len(samples) && (to == from || followsOn(samples[to-1].Stamp+1, samples[to].Stamp, step)); to++ {
			if first, had := firsts[samples[to].Stamp]; had && first != to {
				repeats, repeatsLag = append(repeats, to), min(repeatsLag, samples[to].lag())
			} else {
				othersLag = min(othersLag, samples[to].lag())
			}
		}
		if distance(repeatsLag, othersLag) <= steadyWithin {
			continue // They lead on to new stamps as a live run does. A counter may wrap with the clock's step.
		}
		for _, i := range repeats {
			s := &samples[i]
			if shown := e[s.Arrived]; !shown.around.Has(s.Stamp) && variesInOneRun(samples, firsts[s.Stamp], differs) {
				shown.around = shown.around.Hull(sample.Span{From: s.Stamp - Tolerance, To: s.Stamp + Tolerance})
				e[s.Arrived] = shown
			}
		}
	}
}

// variesInOneRun reports whether the values around some place change too often for a steady sensor, and no second run has others for their stamps.
func variesInOneRun(samples []Sample, i int, differs map[sample.Time]bool) bool {
	const reach = 8
	near, changes := samples[max(0, i-reach):min(len(samples), i+reach+1)], 0
	for n := 1; n < len(near); n++ {
		if near[n].Stamp > near[n-1].Stamp && near[n].Says != near[n-1].Says {
			changes++
		}
	}
	return changes >= leastChanges && !slices.ContainsFunc(near, func(s Sample) bool { return differs[s.Stamp] })
}

// prove reports whether a repeat is a resend, whenever it came. Another sensor's new value counts for more.
func (e Echoes) prove(s *Sample, fresh Fresh) bool {
	return s.isResent || e[s.Arrived].around.Has(s.Stamp) && !fresh.has(s)
}
