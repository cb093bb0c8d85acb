//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These are expected to fail: see known/README.md.

func TestKnownAnAlertOutlastsALoneEdgesDisk(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 1, 30*second)
	s.befall(0, sim.Reboot, 49*second, 2*second, 0)
	s.add(away(kill, 2, 20_000, 52_000), away(kill, 3, 20_000, 52_000), away(linkDown, 0, 20_000, 52_000), away(wipe, 1, 50_000, 52_000))
	play(t, s, nil, nil)
}

func TestKnownAnAlertOutlastsMostDisks(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 1, 30*second)
	s.befall(0, sim.Reboot, 49*second, 2*second, 0)
	s.add(away(linkDown, 0, 20_000, 52_000), away(wipe, 1, 50_000, 52_000), away(wipe, 2, 50_000, 52_000), away(wipe, 3, 50_000, 52_000))
	play(t, s, nil, nil)
}

// An edge is parted from the others just before the gateways stop, so it alone has heard their last samples.
func TestKnownASilenceKeepsItsIdWhenAnEdgeReturns(t *testing.T) {
	s := small(silent)
	s.add(away(isolate, 2, 10_000, 45_000))
	s.events = []sim.Event{{Type: sim.Death, Farm: 1, At: 10_450 * milli}}
	play(t, s, nil, standingAlone(3))
}
