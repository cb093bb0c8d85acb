package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// gatedByPower reads two components of a turbine together.
var gatedByPower = rule{"gated", "read nacelle temp | only while power above -1000000 | alert if above 70 | snapshot only power", rawLimit.anomaly}

// The farm is dark from 5 s to 60 s. One gateway is off from 20 s to 30 s, and loses what it had. Its next stamps begin at 18 s, and stay 12 s late.
// The clock has shown some of them twice, but the farm has only the second run.
func TestABacklogThatLeadsUpToASteadyDelayIsAmbiguousInBothWorlds(t *testing.T) {
	stepBack := func(s *script) {
		s.befall(0, sim.Reboot, 20*second, 10*second, 0)
		s.befall(0, sim.Clock, 25*second, 0, -12)
		s.trip(gatedByPower, 1, 1, 31*second)
	}
	thenLosing := func(machine int) func(*script) {
		return func(s *script) { // The lane moves after the backlog, and before the delay is steady.
			stepBack(s)
			s.add(fault{kind: kill, at: 70 * second, length: 20 * second, farm: 1, machine: machine})
		}
	}
	for name, world := range map[string]func(*script){
		"a step back": stepBack, "edge 1 dies": thenLosing(1), "edge 2 dies": thenLosing(2), "edge 3 dies": thenLosing(3),
		"a delay": func(s *script) {
			s.befall(0, sim.Reboot, 8*second, 10*second, 0)
			s.gateways[0].holds = 12 * second
			s.gateways[0].holdsIn = sample.Span{From: 18 * second, To: 100 * second}
			s.trip(gatedByPower, 1, 1, 19*second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(gatedByPower)
			s.turbines, s.gateways = 1, []habit{{protocol: line, components: components[4:]}, {protocol: line, components: components[:4], steady: true}}
			s.add(fault{kind: blackout, at: 5 * second, length: 55 * second, farm: 1})
			s.befall(2, sim.Reboot, 20*second, 10*second, 0)
			world(s)
			play(t, s, func(r *run) { r.at(120*second, func() {}) }, func(r *run) {
				got := r.firstCoverage().Ambiguous
				if len(got) != 1 || !(sample.Spans{spanOf(got[0].Span)}).Covers(sample.Span{From: r.origin + 19*second, To: r.origin + 70*second}) {
					r.Errorf("the coverage has %+v", got)
				}
			})
		})
	}
}
