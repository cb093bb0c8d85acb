package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
)

// loseRoute keeps one edge from reaching headquarters, for good. No time is promised for alerts to get there.
func (r *run) loseRoute(m *machine) {
	r.lacksARoute = true
	for _, from := range r.linkAddrs(m, 0) {
		for _, h := range r.groups[0].machines {
			r.cut(from, h.addr())
		}
	}
}

// logged counts the lines of the machines' logs that have some text.
func (r *run) logged(text string) int {
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	return bytes.Count(r.log.text.Bytes(), []byte(text))
}

func TestOnlyTheLeaderHasNoRoute(t *testing.T) {
	for name, edges := range map[string]int{"one edge": 1, "two edges": 2} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.hq = 3
			s.trip(rawLimit, 1, 1, 5*second)
			play(t, s, func(r *run) {
				r.at(second, func() {
					farm := r.groups[1]
					first := slices.Index(farm.machines, farm.leader.Load())
					for i := range edges {
						r.loseRoute(farm.machines[(first+i)%len(farm.machines)])
					}
				})
				r.at(40*second, func() {
					if alerts := r.list(r.groups[0]); len(alerts) != 1 || alerts[0].State != api.Complete {
						r.Errorf("headquarters has %+v", alerts)
					}
				})
			}, completeAlerts(1))
		})
	}
}

func TestTheOnlyEdgeWithARouteHasASlowDisk(t *testing.T) {
	s := small(rawLimit)
	s.edges = 2
	s.trip(rawLimit, 1, 1, 5*second)
	for machine := 1; machine <= s.edges; machine++ {
		s.add(fault{kind: slowDisk, at: milli, length: 2 * minute, farm: 1, machine: machine, value: 0.5})
	}
	play(t, s, func(r *run) {
		r.at(second, func() { r.loseRoute(r.groups[1].leader.Load()) })
		r.at(minute, func() {
			if alerts := r.list(r.groups[0]); len(alerts) != 1 || alerts[0].State != api.Complete {
				r.Errorf("headquarters has %+v", alerts)
			}
		})
	}, completeAlerts(1))
}

// To try each of the four before a slow one would do took 36 s.
func TestALeaderWithNoRouteWaitsForNoQuickFellowIfAllAreSlow(t *testing.T) {
	s := small(rawLimit)
	s.edges = 5
	s.trip(rawLimit, 1, 1, 5*second)
	for machine := 1; machine <= s.edges; machine++ {
		s.add(fault{kind: slowDisk, at: milli, length: minute, farm: 1, machine: machine, value: 0.5})
	}
	play(t, s, func(r *run) {
		r.at(4*second, func() { r.loseRoute(r.groups[1].leader.Load()) })
		r.at(25*second, func() {
			if alerts := r.list(r.groups[0]); len(alerts) != 1 {
				r.Errorf("headquarters has %+v", alerts)
			}
		})
	}, completeAlerts(1))
}

func TestAnOutageOfTheLinkMovesNoLead(t *testing.T) {
	s := small(rawLimit)
	s.turbines = 1
	s.trip(rawLimit, 1, 1, 5*second)
	s.add(fault{kind: linkDown, at: second, length: 40 * second, farm: 1})
	play(t, s, nil, func(r *run) {
		if completeAlerts(1)(r); r.logged("handing over the lead") > 0 {
			r.Error("the lead has moved")
		}
	})
}

// The catalogue says 1 Hz, and the sensors send at 100. One group's 250 kB would take over a minute of the link.
func TestWrongRatesOnASlowLink(t *testing.T) {
	for _, bits := range []float64{32e3, 128e3} {
		t.Run(fmt.Sprint(bits), func(t *testing.T) {
			s := small()
			s.edges, s.turbines, s.hz = 1, 1, 100
			s.add(fault{kind: linkFade, at: 10 * second, length: never, farm: 1, value: bits})
			var asked api.Alert
			play(t, s, func(r *run) {
				r.at(second, func() {
					cat, err := r.groups[0].api.Catalog(r.ctx)
					r.check(err)
					cat.Farms[0].Turbines[0].Hz = 1
					_, err = r.groups[0].api.SetCatalog(r.ctx, cat)
					r.check(err)
				})
				r.at(620*second, func() {
					asked = r.ask(1, api.SnapshotRequest{Sensors: "gearbox bearing temp", BeforeSeconds: new(600.0), AfterSeconds: new(0.0)})
				})
				r.at(740*second, func() {
					r.wantByHand(asked, 6)
					if connections := r.logged("farm connected"); connections != 1 {
						r.Errorf("the farm has connected %d times", connections)
					}
				})
			}, nil)
		})
	}
}

func TestWithNoQuorumTheFirstEdgeHasNoRoute(t *testing.T) {
	s := small(rawLimit)
	s.edges = 4
	s.trip(rawLimit, 1, 1, 10*second)
	s.add(fault{kind: pause, at: 2 * second, length: minute, farm: 1, machine: 3}, fault{kind: pause, at: 2 * second, length: minute, farm: 1, machine: 4})
	play(t, s, func(r *run) {
		r.at(3*second, func() { r.loseRoute(r.groups[1].machines[0]) })
		r.at(50*second, func() {
			if alerts := r.list(r.groups[0]); len(alerts) != 1 {
				r.Errorf("headquarters has %+v", alerts)
			}
		})
	}, completeAlerts(1))
}

func TestTheSearchForARouteEarnsNoMoreTime(t *testing.T) {
	s := small(rawLimit)
	s.hq = 3
	s.trip(rawLimit, 1, 1, 2*second)
	s.add(fault{kind: suppressMarkers, at: second, length: 320 * second, farm: 1})
	play(t, s, func(r *run) {
		r.at(second, func() {
			farm := r.groups[1]
			first := slices.Index(farm.machines, farm.leader.Load())
			r.loseRoute(farm.machines[first])
			r.loseRoute(farm.machines[(first+1)%len(farm.machines)])
		})
		r.at(302*second, func() {
			if alerts := r.list(r.groups[0]); len(alerts) != 1 || alerts[0].State != api.Partial {
				r.Errorf("five minutes after the alert, headquarters has %+v", alerts)
			}
		})
	}, completeAlerts(1))
}
