package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Stories of the event log. Wherever trends are checked, it is too (events_check_test.go).

// From this seed on, a million have codes that come, go and chatter.
const firstOfEvents = 62_000_000

const stateName = "turbine state"

// addStates gives each turbine two periodic states.
func addStates(cat *catalog.Catalog) {
	k := &cat.Kinds[slices.IndexFunc(cat.Kinds, func(k catalog.Kind) bool { return k.Name == stateName })]
	k.Component, k.Count, k.Max, k.Aliases = "nacelle", 2, 100_000, nil
	cat.Models[0].Kinds = slices.Sorted(slices.Values(append(cat.Models[0].Kinds, k.ID)))
}

// giveCode has one of the states of a turbine, or of all, show a code. With a period, it chatters.
func (s *script) giveCode(turbine, sensor int, at, length, period sample.Time, code float64) {
	e := sim.Event{Type: sim.Step, Farm: 1, Turbine: turbine, Kind: stateName, Sensor: sensor, At: at, For: length, Period: period, Value: code}
	if period != 0 {
		e.Type = sim.Flap
	}
	s.hasCodes, s.events = true, append(s.events, e)
}

func playEvents(t *testing.T, seed uint64, allowed []kind) {
	d := &drawer{script: draw(seed, allowed), Rand: rand.New(rand.NewPCG(seed, 62))}
	for range 3 + d.IntN(6) {
		d.giveCode(pick(d, 0, d.turbine()), 1+d.IntN(2), d.between(milli, busy), d.length(), pick(d, 0, 0, 0, 200*milli, 3*second), pick(d, 4.0, 3130, 62003))
	}
	playTrendsUntil(t, d.script, d.between(20*second, 100*second))
}

func TestSeedsOfEvents(t *testing.T) {
	for seed := uint64(firstOfEvents + 1); seed <= firstOfEvents+3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playEvents(t, seed, must.Get(parseKinds(""))) })
	}
}

// withCodes has a brief code, a lasting one, and chatter with another code in it, on both sides of a period's end.
func withCodes(s *script) *script {
	s.giveCode(0, 1, 5*second, 500*milli, 0, 3130)
	s.giveCode(1, 1, 12*second, 28*second, 0, 62003)
	s.giveCode(1, 2, 2*second, 40*second, second, 4)
	s.giveCode(1, 2, 25*second, second, 0, 62003)
	s.taps = []tap{{-20 * second, 1}, {12 * second, 3}, {12*second + 10*milli, 2}, {periodEnds, 0}, {35 * second, 3}}
	return s
}

func TestEventsOfEveryProtocol(t *testing.T) {
	onEach(t, protocols, func(t *testing.T, s *script) {
		s.turbines, s.gateways[0].ownStamps = 2, true
		s.gateways[0].components = append(s.gateways[0].components, tapComponent)
		s.befall(0, badQuality, 11*second, 2*second, 1)
		s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: 2, Kind: stateName, At: 3 * second, For: 6 * second})
		s.add(fault{kind: powerOff, at: 10 * second, length: 8 * second, farm: 1, machine: leader})
		playTrends(t, withCodes(s))
	})
}

func TestEventsGoOnFromOnePeriodToTheNext(t *testing.T) {
	s := withCodes(small())
	s.turbines, s.hz = 1, 2
	s.giveCode(1, 2, periodEnds+tenMinutes, second, 0, 7)
	s.add(fault{kind: powerOff, at: 10 * second, length: never, farm: 1, machine: leader}, fault{kind: linkDown, at: 5 * second, length: 12 * minute, farm: 1})
	s.startsAt = tenMinutes - periodEnds - setUp
	play(t, s, nil, func(r *run) { r.violated(r.awaitTrends(r.origin + periodEnds + 2*tenMinutes)) })
}

func TestABacklogBringsItsEvents(t *testing.T) {
	onEach(t, protocols[:3], func(t *testing.T, s *script) {
		s.turbines, s.gateways[0].backlog = 1, newestFirst
		s.gateways[0].components = append(s.gateways[0].components, tapComponent)
		s.befall(0, sim.Outage, 10*second, 100*second, 0)
		playTrends(t, withCodes(s))
	})
}

func TestEventsFollowACorrectedClock(t *testing.T) {
	onEach(t, fieldProtocols[:1], func(t *testing.T, s *script) {
		s.turbines, s.rules = 1, []rule{rawLimit}
		s.befall(0, sim.Clock, 20*second, 0, -40)
		s.giveCode(1, 1, 24*second, 2*second, 0, 3130)
		s.giveCode(1, 1, 50*second, 2*second, 0, 62003)
		playTrends(t, s)
	})
}

// The rows have reached headquarters by the time that the admin moves their samples, some of them into the next period.
func TestAnAdminsOffsetMovesTheEvents(t *testing.T) {
	s := slowWithASwitch(line, 20*second, 30*second)
	s.giveCode(1, 1, 10*second, 2*second, 0, 3130)
	s.giveCode(1, 1, 40*second, 2*second, 0, 62003)
	s.startsAt = tenMinutes - periodEnds - setUp
	play(t, s, func(r *run) { r.setOffsetAt(150*second, 20*time.Second, 20*second) }, func(r *run) { r.violated(r.awaitTrends(r.origin + periodEnds + tenMinutes)) })
}

func TestTheRunbooksOperationsKeepTheEvents(t *testing.T) {
	for _, operation := range operations {
		t.Run(operation.name, func(t *testing.T) {
			s := withCodes(small())
			s.hq, s.edges, s.turbines, s.hz, s.startsAt = 3, 4, 2, 2, tenMinutes-periodEnds-setUp
			playUnchecked(t, s, func(r *run) { operation.plan(r, rand.New(rand.NewPCG(1, 62))) }, func(r *run) { r.violated(r.awaitTrends(r.origin + periodEnds)) })
		})
	}
}

func TestChecksOfEventsCatchForgeries(t *testing.T) {
	s := withCodes(small())
	s.turbines, s.hz, s.startsAt = 1, 2, tenMinutes-periodEnds-setUp
	s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Kind: stateName, Sensor: 1, At: 15 * second, For: 6 * second})
	play(t, s, nil, func(r *run) {
		until := r.origin + periodEnds
		r.violated(r.awaitTrends(until))
		gap := func(l *api.EventLog, reason string) *api.EventGap {
			return &l.Gaps[slices.IndexFunc(l.Gaps, func(g api.EventGap) bool { return g.Reason == reason && sample.Time(g.After) > r.origin })]
		}
		for name, forge := range map[string]func(*api.EventLog){
			"missing": func(l *api.EventLog) {
				l.Events = slices.DeleteFunc(l.Events, func(e api.TurbineEvent) bool { return e.Value == 3130 })
			},
			"not sent":    func(l *api.EventLog) { l.Events[0].Time -= api.Time(milli) },
			"before":      func(l *api.EventLog) { *l.Events[0].Was += 100 },
			"miscounted":  func(l *api.EventLog) { gap(l, api.GapLeftOut).Changes++ },
			"undeclared":  func(l *api.EventLog) { gap(l, api.GapUnseen).Sensors = nil },
			"a false gap": func(l *api.EventLog) { gap(l, api.GapUnseen).Through += api.Time(5 * second) },
		} {
			got, err := r.eventsOf(r.groups[0].machines[0], until)
			r.check(err)
			if forge(&got); !strings.Contains(fmt.Sprint(r.checkEventLog(&got, 0, until)), "events, "+name) {
				r.Errorf("%q has not been caught: %v", name, r.checkEventLog(&got, 0, until))
			}
		}
	})
}
