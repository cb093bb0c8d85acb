package simulation

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestSilenceThatBeginsInAFailover(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		t.Run(fmt.Sprint(machine), func(t *testing.T) {
			s := small(silent)
			s.add(fault{kind: pause, at: 10 * second, length: 7 * second, farm: 1, machine: machine})
			s.events = []sim.Event{{Type: sim.Silence, Farm: 1, At: 11*second + 200*milli, For: 25 * second}}
			play(t, s, nil, func(r *run) {
				for _, a := range r.alerts {
					if late := sample.Time(a.Raised - a.Time); late > 3*second {
						r.Errorf("%s was raised after %.1f s", r.describe(a), late.Seconds())
					}
				}
				if len(r.alerts) != s.turbines {
					r.Errorf("%d alerts", len(r.alerts))
				}
			})
		})
	}
}

func TestSlowReplayIsNoSilence(t *testing.T) {
	for name, interruption := range map[string][]sim.Event{
		"steady":      nil,
		"interrupted": {{Type: sim.Outage, Farm: 1, At: 85 * second, For: 5 * second}},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(silent, rawLimit)
			s.gatewayBits = 6e4 // Under twice what a turbine sends, so that a minute takes half a minute.
			s.trip(rawLimit, 1, 1, 50*second)
			s.events = append(s.events, interruption...)
			s.add(fault{kind: blackout, at: second, length: minute, farm: 1})
			play(t, s, nil, func(r *run) {
				if allComplete(r); sample.Time(r.alerts[0].Raised)-r.origin < 85*second {
					r.Error("the replay was not slow")
				}
			})
		})
	}
}

// Two edges that hear each other would have heard a gateway too, so the silence is the gateways' own.
func TestSilenceOfEveryGatewayWithoutAQuorum(t *testing.T) {
	s := small(silent)
	s.edges = 4
	for machine := 1; machine <= 2; machine++ {
		s.add(fault{kind: kill, at: 5 * second, length: 40 * second, farm: 1, machine: machine})
	}
	s.events = []sim.Event{{Type: sim.Outage, Farm: 1, At: 15 * second, For: 25 * second}}
	play(t, s, nil, standing(s.turbines))
}

// The edges are all parted, and the only gateway is silent. The link shows that their network works.
func TestSilenceWhileOnlyHeadquartersIsHeard(t *testing.T) {
	s := small(silent)
	s.turbines = 1
	for machine := 1; machine <= s.edges; machine++ {
		s.add(fault{kind: isolate, at: 5 * second, length: 25 * second, farm: 1, machine: machine})
	}
	s.befall(0, sim.Silence, 10*second, 14*second, 0)
	play(t, s, nil, standing(1))
}

// The edges are all parted, and the link is down too. Nothing arrives, whether the gateway has stopped or can't get through.
func TestSilenceWhileNoEdgeHearsAnybody(t *testing.T) {
	for _, typ := range []sim.Type{sim.Silence, sim.Outage} {
		t.Run(string(typ), func(t *testing.T) {
			s := small(silent)
			s.turbines = 1
			for machine := 1; machine <= s.edges; machine++ {
				s.add(fault{kind: isolate, at: 5 * second, length: 25 * second, farm: 1, machine: machine})
			}
			s.add(fault{kind: linkDown, at: 5 * second, length: 25 * second, farm: 1})
			s.befall(0, typ, 10*second, 14*second, 0)
			play(t, s, nil, standing(1))
		})
	}
}

// The gateway gives its request up and sends it elsewhere. A paused edge's clock goes on here, so it
// notices no stall: to it, the network has held the request, which is an arrival like any other.
func TestSilenceCountsFromARequestThatAWokenEdgeReads(t *testing.T) {
	for gap, alerts := range map[sample.Time]int{15 * second: 0, 19 * second: 1} {
		t.Run(fmt.Sprint(gap.Seconds()), func(t *testing.T) {
			s := small(silent)
			s.turbines, s.gateways = 1, []habit{{protocol: line, components: components, every: 500 * milli, roams: true}}
			s.add(fault{kind: pause, at: 10 * second, length: 9 * second, farm: 1, machine: 1})
			s.events = []sim.Event{{Type: sim.Gap, Kind: "wind speed", Farm: 1, Turbine: 1, At: 12 * second, For: gap}}
			play(t, s, nil, standing(alerts))
		})
	}
}

// One edge alone hears the gateways, and is lost before there is a quorum. It has told another, which tells the ledger.
func TestSilenceThatOnlyALostEdgeListenedThrough(t *testing.T) {
	s := small(silent)
	s.edges = 4
	s.add(fault{kind: kill, at: 2 * second, length: 50 * second, farm: 1, machine: 1}, fault{kind: kill, at: 2 * second, length: 50 * second, farm: 1, machine: 4})
	s.add(fault{kind: pause, at: 4 * second, length: 24 * second, farm: 1, machine: 2}, fault{kind: powerOff, at: 34 * second, length: never, farm: 1, machine: 3})
	s.events = []sim.Event{{Type: sim.Gap, Kind: "wind speed", Farm: 1, Turbine: 1, At: 12 * second, For: 14 * second}}
	play(t, s, nil, standing(1))
}

// Both faults are in the backlog, and further into the blackout than the rule's silence is long.
func TestABlackoutJoinsNoFaultsOfARuleThatAlsoTestsSilence(t *testing.T) {
	onEach(t, []kind{kind(batch), kind(sparkplug)}, func(t *testing.T, s *script) {
		s.rules, s.turbines = []rule{hotOrSilent}, 1
		s.trip(hotOrSilent, 1, 1, 70*second)
		s.trip(hotOrSilent, 1, 1, 95*second)
		s.add(fault{kind: blackout, at: 5 * second, length: 110 * second, farm: 1})
		play(t, s, nil, standing(2))
	})
}
