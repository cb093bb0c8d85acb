//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These stories are expected to fail: see known/INDEX.txt.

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
