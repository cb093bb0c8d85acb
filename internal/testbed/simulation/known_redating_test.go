//go:build known

package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These are expected to fail: see known/README.md.

func TestKnownBacklogOfAFastClockStallsForMinutes(t *testing.T) {
	play(t, stalledBacklog(2*minute), nil, standing(1))
}

func TestKnownFastClockIsPutRightEarlyInABacklog(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, second, 0, 8)
	s.befall(0, sim.Outage, 20*second, 40*second, 0)
	s.befall(0, sim.Clock, 25*second, 0, 0)
	s.trip(rawLimit, 1, 1, 45*second)
	play(t, s, nil, standing(1))
}
