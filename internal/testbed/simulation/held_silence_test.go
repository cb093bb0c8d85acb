package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Each gateway has samples throughout, and waits for each answer.
func TestAGatewayThatTheFarmHoldsBackIsNotSilent(t *testing.T) {
	for name, p := range map[string]protocol{"mqtt": mqttJSON, "line": line} {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(p, oldestFirst)
			s.rules = []rule{silent}
			s.add(fault{kind: overload, value: 0.1, at: 10 * second, length: minute, farm: 1})
			play(t, s, nil, func(r *run) {
				if len(r.listed) > 0 {
					r.Errorf("it has %d silences, such as %s", len(r.listed), r.describe(r.listed[0]))
				}
			})
		})
	}
}

// The gateway sends the same first message again and again, and that has no wind speed.
func TestASensorThatWaitsBehindAnUnansweredMessageIsNotSilent(t *testing.T) {
	s := loneTurbine(mqttJSON, oldestFirst)
	s.rules, s.gateways[0].most = []rule{silent}, 5
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: slowDisk, value: 4, at: 10 * second, length: 30 * second, farm: 1, machine: machine})
	}
	play(t, s, nil, standing(0))
}

func TestAGatewayThatDiesWhileTheFarmIsOverloadedIsSilentAfterThat(t *testing.T) {
	s := small(silent)
	s.turbines, s.gateways = 2, loneTurbine(mqttJSON, oldestFirst).gateways
	s.add(fault{kind: overload, value: 0.1, at: 10 * second, length: 30 * second, farm: 1})
	s.befall(0, sim.Death, 20*second, 0, 0)
	play(t, s, nil, func(r *run) {
		if standing(1)(r); len(r.alerts) == 1 && (r.alerts[0].Turbine != 1 || r.alerts[0].Time > api.Time(r.origin+55*second)) {
			r.Errorf("the silence is %s", r.describe(r.alerts[0]))
		}
	})
}
