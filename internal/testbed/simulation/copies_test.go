package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// twoDeaths loses two of five edges for good, the second at 20 s. An alert at 22 s wants everything.
func twoDeaths(apart sample.Time) *script {
	s := small(everything)
	s.edges, s.turbines = 5, 4
	s.trip(everything, 1, 1, 22*second)
	s.add(fault{kind: powerOff, at: 20*second - apart, length: never, farm: 1, machine: 1}, fault{kind: powerOff, at: 20 * second, length: never, farm: 1, machine: 2})
	return s
}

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

func TestBothCopiesAreLost(t *testing.T) {
	play(t, twoDeaths(0), nil, func(r *run) {
		partialFor("copies_lost")(r)
		lost := map[[2]int]bool{}
		for _, m := range r.picture(r.alerts[0]).Missing {
			lost[[2]int{m.Stream.Turbine, m.Stream.Kind}] = true
		}
		if groups := 4 * 7; len(lost) > groups/2 {
			r.Errorf("two of five edges took %d of %d groups with them", len(lost), groups)
		}
	})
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

func TestSilenceIsNoLossOfCopies(t *testing.T) {
	for name, silence := range map[string]sample.Span{
		"over the window's start": {From: -10 * second, To: 5 * second},
		"as the edges go":         {From: 15 * second, To: 25 * second},
		"until after the record":  {From: 15 * second, To: 90 * second},
	} {
		for other := 2; other <= 4; other++ {
			t.Run(fmt.Sprint(name, ", edges 1 and ", other), func(t *testing.T) {
				s := twoAway(400*milli, 15*second, other)
				for turbine := 2; turbine <= s.turbines; turbine++ {
					s.events = append(s.events, sim.Event{Type: sim.Silence, Farm: 1, Turbine: turbine, At: silence.From, For: silence.Len()})
				}
				play(t, s, nil, func(r *run) {
					partialFor("source_silent")(r)
					first, err := r.groups[0].api.Picture(r.ctx, r.alerts[0].ID, 1)
					r.check(err)
					for _, m := range first.Missing {
						if m.Reason != "source_silent" {
							r.Errorf("in the first record, %v lacks %s for the reason %s", m.Stream, r.relative(spanOf(m.Span)), m.Reason)
						}
					}
				})
			})
		}
	}
}
