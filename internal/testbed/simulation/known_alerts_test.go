//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These stories are expected to fail: see known/INDEX.txt.

func silencesRing(count int) func(*run) {
	return func(r *run) {
		if len(r.alerts) < count {
			r.Errorf("only %d of %d silences rang", len(r.alerts), count)
		}
	}
}

func TestKnownSilenceWhileNoEdgeHearsAnybody(t *testing.T) {
	s := small(silent)
	s.turbines = 1
	for machine := 1; machine <= s.edges; machine++ {
		s.add(fault{kind: isolate, at: 5 * second, length: 25 * second, farm: 1, machine: machine})
	}
	s.add(fault{kind: linkDown, at: 5 * second, length: 25 * second, farm: 1})
	s.befall(0, sim.Silence, 10*second, 14*second, 0)
	play(t, s, nil, silencesRing(1))
}

func TestKnownSilenceOnASlightlyFastClock(t *testing.T) {
	s := small(silent)
	s.turbines = 1
	s.befall(0, sim.Clock, -10*minute, 0, 1.9)
	s.trip(silent, 1, 1, 10*second)
	play(t, s, nil, func(r *run) {
		for _, a := range r.alerts {
			if late := sample.Time(a.Time) - r.origin - 20*second; late > second {
				r.Errorf("the silence is dated %.1f s late", late.Seconds())
			}
		}
	})
}
