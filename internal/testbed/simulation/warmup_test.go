package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The gateway has sent more history than a new rule reads, and its slow clock dates the fault within that.
func TestALongWindowFillsFromItsRulesHeadStart(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.rules = []rule{longMean}
	s.befall(0, sim.Clock, -10*minute, 0, -60)
	s.trip(longMean, 1, 1, 26*second)
	play(t, s, nil, standing(1))
}
