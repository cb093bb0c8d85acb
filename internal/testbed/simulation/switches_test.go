package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A script with taps gives each turbine a sensor that reports on change. It starts at 0.
const switchName, tapComponent = "tap position", "tap"

// tap is a value that the report-on-change sensor takes.
type tap struct {
	at    sample.Time
	value float64
}

var (
	whileTapped = rule{"while tapped", "read nacelle temp | only while tap position above 0.5 | alert if above 70 | snapshot only power", rawLimit.anomaly}
	tapIsHigh   = rule{name: "tap is high", text: "read tap position | alert if above 2.5 | snapshot only power"}
)

var savesSwitch = rule{"saves the switch", "read gearbox bearing temp 1 | alert if below -20 | snapshot tap position",
	sim.Event{Type: sim.Step, Kind: "gearbox bearing temp", Sensor: 1, Value: -30, For: second}}

// wholeCatalog is the catalogue that headquarters is given.
func (s *script) wholeCatalog() *catalog.Catalog {
	cat := s.catalog()
	if s.taps != nil {
		id := sample.KindID(len(cat.Kinds))
		cat.Kinds = append(cat.Kinds, catalog.Kind{ID: id, Name: switchName, Component: tapComponent, Count: 1, Hz: 1, Max: 1000, OnChange: true})
		cat.Models[0].Kinds = append(cat.Models[0].Kinds, id)
		if s.hasCodes {
			cat.Kinds[id].States = []catalog.StateName{{Value: 3, Name: "high"}}
		}
	}
	return cat
}

func (s *script) tapAt(at sample.Time) (value float64) {
	for _, t := range s.taps {
		if t.at <= at {
			value = t.value
		}
	}
	return value
}

func TestValueFromBeforeTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		at     sample.Time
		faults []fault
	}{
		"seconds old":         {at: 10 * second},
		"minutes old":         {at: 3 * minute},
		"after a failover":    {minute, []fault{{kind: powerOff, at: 29 * second, length: never, farm: 1, machine: leader}}},
		"after a blackout":    {minute, []fault{{kind: blackout, at: 25 * second, length: 10 * second, farm: 1}}},
		"of a rule that lags": {minute, []fault{{kind: stallRule, at: minute - 100*milli, length: 8 * second, farm: 1}}},
		"of a stalled rule":   {minute, []fault{{kind: stallRule, at: minute - 100*milli, length: 150 * second, farm: 1}}},
	} {
		for _, changesAfter := range []sample.Time{110 * milli, 20 * second} {
			t.Run(fmt.Sprint(name, ", changed after ", changesAfter.Seconds()), func(t *testing.T) {
				s := small(savesSwitch)
				s.trip(savesSwitch, 1, 0, c.at)
				s.taps = []tap{{-40*second - 500*milli, 1}, {c.at - plan.Before + changesAfter, 2}}
				s.add(c.faults...)
				play(t, s, nil, allComplete)
			})
		}
	}
}

// The first run restates its value at times that the second run then has too.
func TestSwitchOnAClockThatARebootSetsBack(t *testing.T) {
	s := small(savesSwitch)
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.befall(0, sim.Clock, -10*minute, 0, 1.9)
	s.befall(0, sim.Reboot, 10*second, 200*milli, 0)
	s.befall(0, sim.Clock, 10*second, 0, 0)
	s.trip(savesSwitch, 1, 1, 20*second)
	play(t, s, nil, standing(1))
}

func TestSlightlyFastClockDelaysNoSwitchOrGate(t *testing.T) {
	onEach(t, []kind{kind(line), kind(mqttJSON)}, func(t *testing.T, s *script) {
		s.rules, s.turbines, s.taps = []rule{tapIsHigh, whileTapped}, 1, []tap{{-minute, 1}, {10 * second, 3}, {12 * second, 1}}
		s.gateways[0].components, s.gateways[0].every = append(s.gateways[0].components, tapComponent), 0
		s.befall(0, sim.Clock, -10*minute, 0, 1.9)
		s.trip(whileTapped, 1, 1, 20*second)
		play(t, s, nil, func(r *run) {
			completeAlerts(2)(r)
			for _, a := range r.alerts {
				if taken := sample.Time(a.Time) - 1900*milli; sample.Time(a.Raised) > taken+second {
					r.Errorf("%s is late", r.describe(a))
				}
			}
		})
	})
}

func TestSwitchInTheBacklogOfAFastClock(t *testing.T) {
	s := small(tapIsHigh, savesSwitch)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {30 * second, 3}, {45 * second, 1}}
	s.gateways = []habit{{protocol: line, components: append(slices.Clone(components), tapComponent)}}
	s.befall(0, sim.Outage, 5*second, 70*second, 0)
	s.befall(0, sim.Clock, 10*second, 0, 3600)
	s.trip(savesSwitch, 1, 1, 50*second)
	play(t, s, nil, completeAlerts(2))
}

// The old run's last change is dated after the new run's, whose value must hold all the same.
func TestSwitchOnAFastClockThatARebootPutsRight(t *testing.T) {
	s := small(tapIsHigh)
	s.turbines, s.taps = 1, []tap{{-minute, 1}, {3800 * milli, 3}, {5500 * milli, 1}}
	s.gateways = []habit{{protocol: batch, components: append([]string{tapComponent}, components...)}}
	s.befall(1, sim.Clock, -10*minute, 0, 1.9)
	s.befall(1, sim.Reboot, 4700*milli, 500*milli, 0)
	s.befall(1, sim.Clock, 4700*milli, 0, 0)
	play(t, s, nil, func(r *run) {
		if len(r.alerts) != 1 || r.alerts[0].Active {
			r.Errorf("want one alert, which has ended: %+v", r.alerts)
		}
	})
}
