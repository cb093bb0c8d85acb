package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A gateway waits for the answer of an edge that is cut off, and to the others it seems silent.
func TestSilenceIsNotVouchedForWhileAnEdgeMayHaveHeardTheGateway(t *testing.T) {
	s := small(rule{name: "hardly silent", text: "read wind speed | group by turbine | alert if silent for 3s"})
	s.gateways = []habit{{protocol: line, components: components, every: second, most: 137}}
	s.turbines = 6
	s.add(fault{kind: isolate, at: 5 * second, length: 22 * second, farm: 1, machine: 2})
	play(t, s, nil, func(r *run) {
		if len(r.listed) == len(r.alerts) {
			r.Errorf("no silence was withdrawn, of %d", len(r.listed))
		}
		for _, a := range r.listed {
			if !stands(a) && r.feeds.alerts[a.ID].vouched {
				r.Errorf("%s was once confirmed on all of its input", r.describe(a))
			}
		}
	})
}

// The three excursions stay within the rule's count for as long as both of their holders are away.
func TestAlertIsNotClearedForWantOfItsLookBack(t *testing.T) {
	const gone, back = 55 * second, 75 * second
	thrice := rule{"thrice", "read nacelle temp | alert if above 70 3 times in 90s | snapshot only power",
		sim.Event{Type: sim.Flap, Kind: "nacelle temp", Value: 85, For: 6 * second, Period: 2 * second}}
	for _, other := range []int{2, 3} {
		t.Run(fmt.Sprint(other), func(t *testing.T) {
			s := small(thrice)
			s.edges, s.turbines = 5, 10
			s.trip(thrice, 1, 0, 2*second)
			for _, machine := range []int{1, other} {
				s.add(fault{kind: kill, at: gone, length: back - gone, farm: 1, machine: machine})
			}
			play(t, s, nil, func(r *run) {
				standing(s.turbines)(r)
				for _, a := range r.alerts {
					if cleared := r.feeds.alerts[a.ID].clearedAtFarm; cleared != 0 && cleared < r.origin+90*second {
						r.Errorf("%s was shown cleared at %.1f s", r.describe(a), (cleared - r.origin).Seconds())
					}
				}
			})
		})
	}
}

// The gateways' last batches are on a slow disk that loses its power, and on a standby that is then cut off.
func TestSilenceIsJudgedAgainOnTheStraysOfAnEdgeThatReturns(t *testing.T) {
	const at = 10 * second
	s := small(rule{name: "silent", text: "read wind speed | group by turbine | alert if silent for 8s"})
	s.turbines = 6
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: at + 20*milli, For: 34 * second}}
	s.add(
		fault{kind: slowDisk, at: at - second, length: 2 * second, farm: 1, machine: 1, value: 1.5},
		fault{kind: powerOff, at: at, length: 3600 * milli, farm: 1, machine: 1},
		fault{kind: isolate, at: at + 2800*milli, length: 22 * second, farm: 1, machine: 3},
	)
	play(t, s, nil, standing(s.turbines))
}

// The silence is confirmed without the word of an edge that is away, and that edge is then retired.
func TestSilenceIsJudgedAgainWhenAnEdgeThatItAwaitedIsRetired(t *testing.T) {
	s := small(rule{name: "silent", text: "read wind speed | group by turbine | alert if silent for 8s"})
	s.edges = 4
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, Turbine: 1, At: 10 * second, For: 15 * second}}
	s.add(
		fault{kind: isolate, at: 5 * second, length: 100 * second, farm: 1, machine: 3},
		fault{kind: retire, at: 80 * second, farm: 1, machine: 3},
	)
	play(t, s, nil, func(r *run) {
		standing(1)(r)
		for _, a := range r.alerts {
			if len(a.Without) > 0 {
				r.Errorf("%s still lacks %+v", r.describe(a), a.Without)
			}
		}
	})
}

// The edges that are left have the same old value of the gate, whether or not it has closed since on those that are away.
// So they must ring in both stories, and can vouch for neither.
func TestAlertOnAnOldGateIsProvisionalWhetherOrNotThatHasChanged(t *testing.T) {
	const gone, hot, back = 80 * second, 140 * second, 190 * second
	for want, taps := range map[string][]tap{api.Confirmed: {{-minute, 1}}, api.Withdrawn: {{-minute, 1}, {30 * second, 0}}} {
		t.Run(want, func(t *testing.T) {
			s := small(whileTapped)
			s.edges, s.turbines, s.taps = 5, 1, taps
			s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...)}}
			s.add(fault{kind: kill, at: 5 * second, length: 10 * second, farm: 1, machine: 1})
			s.add(fault{kind: kill, at: gone, length: back - gone, farm: 1, machine: 1})
			s.add(fault{kind: kill, at: gone + 300*milli, length: back - gone, farm: 1, machine: 2})
			s.trip(whileTapped, 1, 1, hot)
			play(t, s, nil, func(r *run) {
				if len(r.listed) != 1 || r.listed[0].Standing != want {
					r.Errorf("the alerts are %+v, want one that is %s", r.listed, want)
					return
				}
				h := r.feeds.alerts[r.listed[0].ID]
				if h.first.Standing != api.Provisional || len(h.first.Without) == 0 || h.atFarm >= r.origin+back {
					r.Errorf("it was first shown at %.1f s, as %+v", (h.atFarm - r.origin).Seconds(), h.first)
				}
			})
		})
	}
}
