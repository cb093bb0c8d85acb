package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const stagesBeginAt = 100 * second

// inStages has a blackout, which leaves no frontier parked. One turbine's gateway comes back last, on a slow line, and an edge dies meanwhile.
// That turbine has a fault shortly before its return, and the other one just after.
func inStages(outage sample.Time) *script {
	off, back := stagesBeginAt, stagesBeginAt+outage
	s := loneTurbine(line, oldestFirst)
	s.turbines, s.gatewayBits, s.gateways[0].ownStamps, s.gateways[0].most = 2, 4e5, true, 100
	s.rules = []rule{rawLimit, rolling, storm, {name: "all silent", text: "read all sensors | group by turbine | alert if silent for 10 min"}}
	s.add(fault{kind: blackout, farm: 1, at: off, length: 5 * second}, fault{kind: kill, farm: 1, machine: 1, at: back + 6*second, length: 20 * second})
	s.befall(0, sim.Outage, off, outage, 0)
	s.trip(rawLimit, 1, 1, back-5*second)
	s.trip(rawLimit, 1, 2, back+second)
	return s
}

func TestALiveAlertOvertakesTheBacklogOfABlackout(t *testing.T) {
	play(t, inStages(minute), nil, func(r *run) {
		if completeAlerts(2)(r); len(r.alerts) == 2 && r.alerts[1].Raised >= r.alerts[0].Raised {
			r.Errorf("the live alert was raised at %v, and the backlog's at %v", r.alerts[1].Raised, r.alerts[0].Raised)
		}
	})
}
