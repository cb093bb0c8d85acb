//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// This is expected to fail: see known/README.md.

func TestKnownALimitBesideASilenceIsOnTimeOnASlightlyFastClock(t *testing.T) {
	s := small(hotOrSilent)
	s.turbines = 1
	s.befall(0, sim.Clock, -10*minute, 0, 1.9)
	s.trip(hotOrSilent, 1, 1, 35*second)
	play(t, s, nil, func(r *run) {
		if len(r.alerts) == 0 {
			r.Fatal("there is no alert")
		}
		for _, a := range r.alerts {
			if sample.Time(a.Raised) > r.origin+36*second {
				r.Errorf("%s has waited for the farm's clock", r.describe(a))
			}
		}
	})
}
