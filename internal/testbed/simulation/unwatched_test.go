package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// For one of the pairs, the gateway's edge can't reach the turbine's primary or the leader.
func TestAStepBackIsCorrectedWhileTwoEdgesAreCutApart(t *testing.T) {
	for pair := 1; pair <= 3; pair++ {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			s := loneTurbine(line, oldestFirst)
			s.add(fault{kind: cutPair, at: 10 * second, length: 70 * second, farm: 1, machine: pair})
			s.befall(0, sim.Clock, 30*second, 0, -20)
			s.trip(rawLimit, 1, 1, 60*second)
			play(t, s, nil, oneAlertNear(60*second))
		})
	}
}

// The turbine's primary is frozen as the clock steps, and then gets it back.
func TestAClockThatWasCorrectedElsewhereHoldsUpNoRecord(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.add(fault{kind: isolate, at: 5 * second, length: 60 * second, farm: 1, machine: 1})
	s.befall(0, sim.Clock, 20*second, 0, -12)
	s.trip(rawLimit, 1, 1, 100*second)
	play(t, s, func(r *run) {
		r.at(145*second, func() {
			if a := r.list(r.groups[0])[0]; a.State != "complete" {
				r.Errorf("15 s after its window, the alert is %s", a.State)
			}
		})
	}, oneAlertNear(100*second))
}

// The new run's first stamps lie in the window, which ended 30 s before the step.
func TestAStepBackRevisesNoEarlierRecord(t *testing.T) {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].every = 5 * second
	s.trip(rawLimit, 1, 1, 20*second)
	s.befall(0, sim.Clock, 80*second, 0, -40)
	play(t, s, func(r *run) { r.at(130*second, func() {}) }, func(r *run) {
		if oneAlertNear(20 * second)(r); r.alerts[0].Revision > 1 {
			r.Errorf("the complete record has %d revisions", r.alerts[0].Revision)
		}
	})
}
