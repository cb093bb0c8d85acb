package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// The change comes last, when headquarters has the old value restated for most of the window. The audit reads every revision.
func TestALateChangeMixesNoRevision(t *testing.T) {
	s := small(savesSwitch)
	s.taps = []tap{{-minute, 1}, {7 * second, 2}}
	s.gateways = []habit{
		{protocol: batch, components: components[:4]},
		{protocol: mqttJSON, components: []string{components[4], tapComponent}, backlog: newestFirst, most: 50, every: 200 * milli},
	}
	s.gatewayBits = 2e5
	s.befall(2, sim.Outage, 5*second, minute, 0)
	s.trip(savesSwitch, 1, 0, 25*second)
	play(t, s, nil, completeAlerts(3))
}

func TestARuleThatStallsForLongIsStillSealed(t *testing.T) {
	s := small(rolling)
	s.edges, s.turbines = 1, 1
	s.trip(rolling, 1, 1, 5*second)
	s.add(fault{kind: stallRule, at: 25 * second, length: 17 * minute, farm: 1})
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 1 || r.alerts[0].State != api.Complete {
			r.Errorf("headquarters has %+v", r.alerts)
		}
	})
}
