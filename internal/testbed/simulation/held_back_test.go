package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Only the edges that are away know that some gateways were heard before their outage.
func TestEachFaultOfABacklogIsShownAndClearsWithoutAQuorum(t *testing.T) {
	s := small(hotOrSilent)
	s.edges, s.turbines = 5, 5
	for machine := 1; machine <= 3; machine++ {
		s.add(fault{kind: powerOff, at: 5 * second, length: 80 * second, farm: 1, machine: machine})
	}
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: 4 * second, For: 50 * second}}
	s.trip(hotOrSilent, 1, 0, 15*second)
	s.trip(hotOrSilent, 1, 0, 35*second)
	s.gateways = []habit{{protocol: line, components: slices.Clone(components)}}
	play(t, s, nil, func(r *run) {
		completeAlerts(10)(r)
		for _, a := range r.alerts {
			if h := r.feeds.alerts[a.ID]; h.clearedAtFarm == 0 || h.clearedAtFarm > r.origin+65*second {
				r.Errorf("%s was shown at %s, and cleared at %s", r.describe(a), r.when(h.atFarm), r.when(h.clearedAtFarm))
			}
		}
	})
}

func TestASilenceThatWasHeldBackHasItsRecordInTimeOnANewConnection(t *testing.T) {
	s := small(silent)
	withoutQuorum["one survivor"](s, 6*minute)
	s.add(fault{kind: powerOff, at: minute, length: second, machine: 1})
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, Turbine: 1, At: 5 * second, For: 40 * second}}
	play(t, s, nil, func(r *run) {
		isSavedInTime := func(a api.Alert) bool {
			return a.Turbine == 1 && r.feeds.alerts[a.ID].saved < r.origin+15*second+deadline
		}
		if !slices.ContainsFunc(r.listed, isSavedInTime) {
			r.Errorf("no silence had a record in time, of %s", r.describeListed())
		}
	})
}
