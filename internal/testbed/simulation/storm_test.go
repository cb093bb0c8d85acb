package simulation

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// oneStorm wants the alerts of a script's first rule in one snapshot.
func oneStorm(r *run) {
	allComplete(r)
	members := map[string]int{}
	for _, a := range r.alerts {
		if a.Rule == 1 {
			members[a.Snapshot]++
		}
	}
	if len(members) != 1 {
		r.Errorf("the storm's snapshots have these many alerts: %v", members)
	}
}

// The storm's first alert is held up by the failover, and so is committed after its last.
func TestStormAsTwoEdgesFail(t *testing.T) {
	const at = 20 * second
	for name, others := range map[string][]sample.Time{ // In milliseconds from the storm.
		"a second after an alert":       {-1050},
		"at the end of a long snapshot": {-9950, -9100, -8200, -7300, -6400, -5500, -4600, -3700, -2800, -1900, -1000, -400},
	} {
		t.Run(name, func(t *testing.T) {
			s := twoDeaths(0)
			s.rules, s.events, s.faults[1].machine = []rule{storm, rawLimit, flapper, otherFarms}, nil, 3
			s.trip(storm, 1, 0, at)
			for i, off := range others {
				s.trip(s.rules[1+i%3], 1, s.turbines-i/3, at+off*milli)
				s.events[len(s.events)-1].For = 500 * milli
			}
			play(t, s, nil, oneStorm)
		})
	}
}

func TestStormInABlackout(t *testing.T) {
	for name, from := range map[string]sample.Time{"all of it": 9 * second, "part of it": 11 * second} {
		t.Run(name, func(t *testing.T) {
			s := small(storm)
			s.trip(storm, 1, 0, 10*second)
			s.add(fault{kind: blackout, at: from, length: 30 * second, farm: 1})
			s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: 2, At: 9 * second, For: 42 * second})
			play(t, s, nil, oneStorm)
		})
	}
}
