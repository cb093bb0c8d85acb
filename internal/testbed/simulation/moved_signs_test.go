package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// pauseHiddenByAnOffset has a reboot in an outage put a fast clock right, and lose what was read from 15 s to 21 s.
// Under the old offset, the backlog seems to fill that pause. The switch's alert must not clear by that time.
func pauseHiddenByAnOffset(backlog order) *script {
	s := loneTurbine(line, backlog)
	s.rules, s.taps = []rule{tapIsHigh}, []tap{{-minute, 1}, {6 * second, 3}, {6400 * milli, 1}}
	s.gateways[0].components = append(s.gateways[0].components, tapComponent)
	s.befall(0, sim.Clock, -10*minute, 0, 5)
	s.befall(0, sim.Outage, 15*second, 40*second, 0)
	s.befall(0, sim.Reboot, 18500*milli, 2500*milli, 0)
	s.befall(0, sim.Clock, 18500*milli, 0, 0)
	return s
}

func TestSignsOfLifeMoveWithTheirSamples(t *testing.T) {
	for _, backlog := range []order{oldestFirst, newestFirst} {
		t.Run(string(backlog), func(t *testing.T) { play(t, pauseHiddenByAnOffset(backlog), nil, standing(1)) })
	}
}
