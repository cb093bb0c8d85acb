package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestASecondRunInALongBacklogIsPutRight(t *testing.T) {
	play(t, stepBetweenOutages(), clockShownAt(135*second), oneAlertNear(25*second))
}

// stepBetweenOutages has the gateway cut off again before it has been live.
func stepBetweenOutages() *script {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].every = 5 * second
	s.befall(0, sim.Outage, 12*second, 28*second, 0)
	s.befall(0, sim.Clock, 20*second, 0, -20)
	s.befall(0, sim.Outage, 40500*milli, 90*second, 0)
	s.trip(rawLimit, 1, 1, 25*second)
	return s
}
