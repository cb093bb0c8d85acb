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

func TestLosingCopies(t *testing.T) {
	t.Run("one after the other", func(t *testing.T) { play(t, twoDeaths(3*second), nil, allComplete) })
	t.Run("both at once", func(t *testing.T) { play(t, twoDeaths(0), nil, allComplete) })
	for name, f := range map[string]fault{
		"with the link down": {kind: linkDown, at: 15 * second, length: 4 * minute, farm: 1},
		"and a third edge":   {kind: kill, at: 23 * second, length: second, farm: 1, machine: 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := twoDeaths(0)
			s.add(f)
			play(t, s, nil, allComplete)
		})
	}
	t.Run("with the gateways cut off", func(t *testing.T) {
		s := twoDeaths(0)
		s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, At: 19 * second, For: minute})
		play(t, s, nil, allComplete)
	})
	t.Run("around a source's silence", func(t *testing.T) {
		s := twoDeaths(0)
		s.events = append(s.events, sim.Event{Type: sim.Silence, Farm: 1, At: 5 * second, For: 5 * second})
		play(t, s, nil, partialFor("source_silent"))
	})
	t.Run("with the gateways' too", func(t *testing.T) {
		s := twoDeaths(0)
		s.events = append(s.events, sim.Event{Type: sim.Reboot, Farm: 1, At: 19 * second, For: second})
		play(t, s, nil, func(r *run) {
			partialFor("edges_away", "source_silent", "source_restarted")(r)
			lost := map[[2]int]bool{}
			for _, m := range r.picture(r.alerts[0]).Missing {
				if m.Reason == "edges_away" && spanOf(m.Span).Len() > 2*second {
					lost[[2]int{m.Stream.Turbine, m.Stream.Kind}] = true
				}
			}
			if groups := 4 * 7; len(lost) == 0 || len(lost) > groups/2 {
				r.Errorf("two of five edges took %d of %d groups with them", len(lost), groups)
			}
		})
	})
}

// The path carries under twice what a turbine sends.
func TestRefillDelaysNoAlert(t *testing.T) { refillOnASlowPath(t, 6e4) }

// The live batches that waited behind one answer take longer to pass than the answer did.
func TestRefillLetsLiveBatchesCatchUp(t *testing.T) { refillOnASlowPath(t, 5.4e4) }

func refillOnASlowPath(t *testing.T, bits float64) {
	s := twoDeaths(0)
	s.gatewayBits = bits
	s.rules = append(s.rules, flapper)
	s.trip(flapper, 1, 0, 24*second)
	play(t, s, nil, func(r *run) {
		allComplete(r)
		var slowest sample.Time
		for _, h := range r.feeds.alerts {
			if h.first.Rule == 2 {
				slowest = max(slowest, h.atFarm-sample.Time(h.first.Time))
			}
		}
		if r.Logf("the slowest alert took %.3f s", slowest.Seconds()); slowest > second {
			r.Fail()
		}
	})
}

func TestRuleWaitsForASlowGateway(t *testing.T) {
	for other := 2; other <= 5; other++ {
		t.Run(fmt.Sprint("edges 1 and ", other), func(t *testing.T) {
			s := twoDeaths(0)
			s.rules, s.events, s.relentless, s.faults[1].machine = []rule{rolling}, nil, true, other
			s.trip(rolling, 1, 0, 13*second) // The mean passes its limit just after the deaths.
			s.add(fault{kind: starve, at: 20 * second, length: 30 * second, farm: 1, value: 3, paths: toGateways})
			play(t, s, nil, completeAlerts(s.turbines))
		})
	}
}

func TestSilenceIsNoLossOfCopies(t *testing.T) {
	for name, silence := range map[string]sample.Span{
		"over the window's start": {From: -10 * second, To: 5 * second},
		"over the deaths":         {From: 15 * second, To: 25 * second},
		"until after the record":  {From: 15 * second, To: 90 * second},
	} {
		for other := 2; other <= 4; other++ {
			t.Run(fmt.Sprint(name, ", edges 1 and ", other), func(t *testing.T) {
				s := twoDeaths(400 * milli)
				s.faults[1].machine = other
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

// The gateways are cut off for 15 s. What they are later asked for again doesn't show when it first came.
func TestRefillWithdrawsNoSilence(t *testing.T) {
	s := twoDeaths(0)
	s.rules, s.events = []rule{silent}, []sim.Event{{Type: sim.Outage, Farm: 1, At: second, For: 15 * second}}
	play(t, s, nil, standing(s.turbines))
}
