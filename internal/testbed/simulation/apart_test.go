package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// wantAwaitedFromEdges wants headquarters to have one alert, which stands, and whose record waits for edges that are away.
func (r *run) wantAwaitedFromEdges() {
	alerts := r.list(r.groups[0])
	if len(alerts) != 1 || alerts[0].Standing != api.Provisional {
		r.Errorf("headquarters has %+v", alerts)
		return
	}
	missing := slices.DeleteFunc(r.picture(alerts[0]).Missing, func(m api.Missing) bool { return !spanOf(m.Span).Has(sample.Time(alerts[0].Time)) })
	if len(missing) == 0 || slices.ContainsFunc(missing, func(m api.Missing) bool { return m.Reason != "edges_away" || !m.Open }) {
		r.Errorf("at the alert's time, its record lacks %+v", missing)
	}
}

// The smaller side keeps the gateway, and both sides reach headquarters.
func TestAnAlertIsNotWithdrawnWhileItsEdgesAreOutOfReach(t *testing.T) {
	onEach(t, []kind{kind(batch), kind(line)}, func(t *testing.T, s *script) {
		s.rules, s.edges, s.turbines, s.hz = []rule{rawLimit}, 5, 1, 2
		s.events = []sim.Event{{Type: sim.Step, Kind: "nacelle temp", Value: 85, Farm: 1, At: 45 * second, For: 2 * minute}}
		s.add(away(isolate, 1, 25_000, 150_000), away(isolate, 2, 25_000, 150_000))
		play(t, s, func(r *run) {
			edges := r.groups[1].machines
			r.at(0, func() {
				for _, m := range edges[2:] {
					r.at(150*second, r.cut(gatewayAddr(1, 1, 1), m.addr()))
				}
			})
			r.at(25_001*milli, func() {
				r.net.Mend(edges[0].addr(), edges[1].addr())
				r.net.Mend(edges[1].addr(), edges[0].addr())
			})
			r.at(145*second, r.wantAwaitedFromEdges)
		}, func(r *run) {
			completeAlerts(1)(r)
			standingAlone(1)(r)
		})
	})
}

// The gateway can't send its samples again until the lone edge is back.
func TestALoneEdgesAlertIsNotWithdrawnWhileThatEdgeIsAway(t *testing.T) {
	s := small(rawLimit)
	s.turbines = 1
	s.trip(rawLimit, 1, 1, 20*second)
	s.befall(0, sim.Outage, 29*second, 110*second, 0)
	s.add(away(kill, 1, 5_000, 31_000), away(kill, 3, 5_000, 31_000), away(powerOff, 2, 30_000, 135_000))
	play(t, s, func(r *run) { r.at(130*second, r.wantAwaitedFromEdges) }, standingAlone(1))
}

// Each switch is back to normal for 4 s, which ends no alert. An edge is parted from the others in that time, and hears no more.
func TestAPartedEdgeEndsNoAlertOnASwitchThatItDoesNotHear(t *testing.T) {
	s := small(tapIsHigh)
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}}
	s.taps = []tap{{-minute, 1}, {5 * second, 3}, {60 * second, 1}, {64 * second, 3}}
	s.add(away(isolate, 3, 60_500, 95_000))
	play(t, s, func(r *run) {
		r.at(0, func() {
			for _, g := range r.sent.gateways {
				r.cut(g.addr, r.groups[1].machines[2].addr())
			}
		})
		r.at(90*second, func() {
			alerts := r.list(r.groups[0])
			if len(alerts) != s.turbines || slices.ContainsFunc(alerts, func(a api.Alert) bool { return !a.Active }) {
				r.Errorf("headquarters has %+v", alerts)
			}
		})
	}, standingAlone(s.turbines))
}

// partedBesideADeadEdge has the first edge off for good, and another parted from the rest with the rule's gateway. That one tells
// headquarters of an alert, which hands it back to the leader. Another gateway has had a gap of its own.
func partedBesideADeadEdge(t *testing.T, edges, parted int) {
	s := small(rawLimit)
	s.turbines, s.edges = 1, edges
	s.gateways = []habit{{protocol: batch, components: []string{"nacelle"}, every: 500 * milli}, {protocol: line, components: []string{"grid"}, every: 500 * milli}}
	s.trip(rawLimit, 1, 1, 40*second)
	s.befall(2, sim.Gap, 20*second, 5*second, 0)
	s.add(fault{kind: powerOff, at: 5 * second, length: never, farm: 1, machine: 1}, away(isolate, parted, 35_000, 75_000))
	play(t, s, func(r *run) {
		r.at(0, func() {
			for i, m := range r.groups[1].machines {
				if i > 0 && i+1 != parted {
					r.at(80*second, r.cut(gatewayAddr(1, 1, 1), m.addr()))
				}
			}
		})
	}, standingAlone(1))
}

// With no quorum, both edges stay live in the view. Either may have the link.
func TestAnAlertThatALiveEdgeHasPutsNoGapDownToADeadOne(t *testing.T) {
	for _, parted := range []int{2, 3} {
		t.Run(fmt.Sprint("edge ", parted), func(t *testing.T) { partedBesideADeadEdge(t, 3, parted) })
	}
}

// The rest have a quorum, so two edges are down when the alert is handed back.
func TestAPartedEdgesReturnClearsADeadOneOfAGap(t *testing.T) { partedBesideADeadEdge(t, 5, 3) }
