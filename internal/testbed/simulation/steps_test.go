package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of field clocks that step back, and of what their records then list.

// The edges that return have seen nothing of the clock's first run. Only their logs show that the backlog lies over it.
func TestClockStepsBackAroundABlackout(t *testing.T) {
	for name, steps := range map[string]sample.Time{"just before": 29 * second, "during": 33 * second} {
		t.Run(name, func(t *testing.T) {
			onEach(t, []kind{kind(line), kind(sparkplug)}, func(t *testing.T, s *script) {
				s.rules, s.turbines = []rule{rawLimit}, 1
				s.befall(0, sim.Clock, steps, 0, -60)
				s.befall(0, sim.Reboot, steps, 2*second, 0)
				s.add(fault{kind: blackout, at: 32 * second, length: 70 * second, farm: 1})
				s.trip(rawLimit, 1, 1, 40*second)
				s.trip(rawLimit, 1, 1, 125*second)
				play(t, s, nil, standing(2))
			})
		})
	}
}

// The clock is set back to a little behind, so its second run begins among the last samples of its first.
func TestRecordIsCompleteThoughAClocksRunsOverlapALittle(t *testing.T) {
	for _, behind := range []float64{0.2, 0.87} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.rules = []rule{rolling}
			s.befall(0, sim.Clock, -10*minute, 0, 30)
			s.befall(0, sim.Clock, 40*second, 0, -behind)
			s.trip(rolling, 1, 1, 50*second)
			play(t, s, nil, completeAlerts(1))
		})
	}
}

// The samples that raise the alert are logged before the blackout, too few to show their clock's step.
func TestAlertBetweenAStepBackAndABlackout(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.befall(0, sim.Clock, 30*second, 0, -60)
	s.add(fault{kind: blackout, at: 32 * second, length: 70 * second, farm: 1})
	s.trip(rawLimit, 1, 1, 30*second+200*milli)
	s.trip(rawLimit, 1, 1, 125*second)
	play(t, s, nil, standing(2))
}
