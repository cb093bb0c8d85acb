package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// twoAway is twoDeaths with edges that return.
func twoAway(apart, length sample.Time, other int) *script {
	s := twoDeaths(apart)
	s.faults[0].length, s.faults[1].length, s.faults[1].machine = length, length, other
	return s
}

func TestBothCopiesAreAway(t *testing.T) {
	for name, more := range map[string]func(*script){
		"for a while":         func(*script) {},
		"beyond the deadline": func(s *script) { s.faults[0].length, s.faults[1].length = 6*minute, 6*minute },
		"and one for good":    func(s *script) { s.faults[0].length = never },
		"with the link down":  func(s *script) { s.add(fault{kind: linkDown, at: 15 * second, length: 4 * minute, farm: 1}) },
		"and a third edge":    func(s *script) { s.add(fault{kind: kill, at: 23 * second, length: second, farm: 1, machine: 3}) },
		"with the gateways cut off": func(s *script) {
			s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, At: 19 * second, For: minute})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := twoAway(0, minute, 2)
			more(s)
			play(t, s, nil, allComplete)
		})
	}
}

// The link is down, so the record needs samples from before the first death, after the second.
func TestALostDiskIsCopiedAgain(t *testing.T) {
	for other := 2; other <= 3; other++ {
		t.Run(fmt.Sprint("edges 1 and ", other), func(t *testing.T) {
			s := twoAway(0, never, other)
			s.faults[1].at += 3 * minute
			s.add(fault{kind: linkDown, at: 15 * second, length: 200 * second, farm: 1})
			play(t, s, nil, allComplete)
		})
	}
}

func TestCatchingUpDelaysNoAlert(t *testing.T) {
	s := twoAway(0, 20*second, 2)
	s.rules = append(s.rules, flapper)
	s.trip(flapper, 1, 0, 39*second)
	play(t, s, nil, func(r *run) {
		allComplete(r)
		for _, h := range r.feeds.inOrder {
			if took := h.atFarm - sample.Time(h.first.Time); h.first.Rule == 2 && took > second {
				r.Errorf("%s took %.3f s", r.describe(h.first), took.Seconds())
			}
		}
	})
}

func TestRuleWhoseLookBackIsAway(t *testing.T) {
	for other := 2; other <= 5; other++ {
		t.Run(fmt.Sprint("edges 1 and ", other), func(t *testing.T) {
			s := twoAway(0, 40*second, other)
			s.rules, s.events, s.relentless = []rule{rolling}, nil, true
			s.trip(rolling, 1, 0, 13*second) // The mean passes its limit just after they go.
			s.add(fault{kind: starve, at: 20 * second, length: 30 * second, farm: 1, value: 3, paths: toGateways})
			play(t, s, nil, completeAlerts(s.turbines))
		})
	}
}
