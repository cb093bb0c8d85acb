package simulation

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Each message of the backlog waits for slow disks, and the step is not in the first.
func TestAStepBackInASlowBacklogIsPutRight(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].every, s.gateways[0].most, s.sync = second, 333, 200*time.Millisecond
	s.befall(0, sim.Outage, 20*second, 70*second, 0)
	s.befall(0, sim.Clock, 22*second, 0, -12)
	s.trip(rawLimit, 1, 1, 50*second)
	play(t, s, lateAfterAStepBack, oneAlertNear(50*second))
}

func TestAStepBackIsPutRightIfEachFlushComesNewestFirst(t *testing.T) {
	s := loneTurbine(line, newestFirst)
	s.gateways[0].every, s.gateways[0].most = 5*second, 137
	s.befall(0, sim.Clock, 22*second, 0, -12)
	s.trip(rawLimit, 1, 1, 60*second)
	play(t, s, nil, oneAlertNear(60*second))
}

// Its every message waits for the answer to the last, as a backlog's would.
func TestASlowClockIsPutRightOnSlowDisks(t *testing.T) {
	s := loneTurbine(sparkplug, oldestFirst)
	s.gateways[0].every, s.sync = 500*milli, 400*time.Millisecond
	s.befall(0, sim.Clock, 10*second, 0, -3600)
	s.trip(rawLimit, 1, 1, 50*second)
	play(t, s, lateAfterAStepBack, oneAlertNear(50*second))
}
