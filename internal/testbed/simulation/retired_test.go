package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func hotBearing(sensor int, lasts sample.Time) rule {
	return rule{"hot", "read " + bearings + ", gearbox oil temp, nacelle temp | alert if above 120 | snapshot " + bearings, sim.Event{Type: sim.Step, Kind: bearings, Sensor: sensor, Value: 150, For: lasts}}
}

func onProtocols(t *testing.T, story func(*testing.T, habit)) {
	for _, p := range []protocol{batch, line, sparkplug} {
		t.Run(string(p), func(t *testing.T) {
			t.Parallel()
			h := habit{protocol: p, components: components}
			if p == sparkplug {
				h.every = 500 * milli
			}
			story(t, h)
		})
	}
}

// The rule has a task for each component.
func TestAnAlertGoesOnThroughANewComponentAndASmallerCount(t *testing.T) {
	onProtocols(t, func(t *testing.T, h habit) {
		s := small(hotBearing(1, 0))
		s.turbines, s.gateways = 1, []habit{h}
		s.trip(hotBearing(1, 40*second), 1, 1, 10*second)
		s.trip(hotBearing(6, 40*second), 1, 1, 12*second)
		var told []string
		playWithImports(t, s, func(cat *catalog.Catalog) {
			if k := kindOf(cat, 1, bearings); k.Component == "nacelle" {
				k.Count = 4
			} else {
				k.Component = "nacelle"
			}
		}, []sample.Time{16 * second, 20 * second}, func(r *run, a api.Alert) {
			told = append(told, fmt.Sprint(a.Sensor, " until ", int((sample.Time(a.Cleared)-r.origin).Seconds()/10)))
			for _, m := range r.picture(a).Missing {
				if m.Reason != "not_in_catalogue" || m.Stream.Sensor < 5 || sample.Time(m.After) < r.origin+19*second {
					r.Errorf("it lacks %+v", m)
				}
			}
		})
		if fmt.Sprint(told) != "[6 until 2 1 until 6]" {
			t.Errorf("the alerts, with their ends in tens of seconds, are %v", told)
		}
	})
}

func TestABacklogOfARetiredSensorIsJudgedAndSaved(t *testing.T) {
	onProtocols(t, func(t *testing.T, h habit) {
		s := small(hotBearing(6, 0))
		s.turbines, s.gateways = 1, []habit{h}
		s.trip(hotBearing(6, 2*second), 1, 1, 10*second)
		s.befall(0, sim.Outage, 5*second, 50*second, 0)
		alerts := 0
		playWithImports(t, s, func(cat *catalog.Catalog) { kindOf(cat, 1, bearings).Count = 4 }, []sample.Time{45 * second}, func(r *run, a api.Alert) {
			if alerts++; a.Sensor != 6 || a.Standing != api.Confirmed || a.State != api.Complete {
				r.Errorf("%s is %s: %+v", r.describe(a), a.State, r.picture(a).Missing)
			}
		})
		if alerts != 1 {
			t.Errorf("there are %d alerts", alerts)
		}
	})
}

// The old id is still kept then, for the window that crosses the import.
func TestAGapJustAfterANewIDIsTheSources(t *testing.T) {
	s := small(rawLimit)
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components}}
	s.trip(rawLimit, 1, 1, 10*second)
	s.befall(0, sim.Gap, 25*second, second, 0)
	reasons := map[string]sample.Spans{}
	playWithImports(t, s, giveNewID("nacelle temp"), []sample.Time{15 * second}, func(r *run, a api.Alert) { reasons = r.reasonsOf(a) })
	if len(reasons) != 1 || reasons["source_silent"] == nil {
		t.Errorf("it lacks %v", reasons)
	}
}

func TestAnAlertNamesNoSampleThatWasNotDueAsASensorLeftOrCameBack(t *testing.T) {
	held := rule{"held", "read " + bearings + " | alert if above 120 for 20s", hotBearing(1, 40*second).anomaly}
	s := small(held)
	s.turbines, s.gateways = 1, []habit{{protocol: line, components: components}}
	s.trip(held, 1, 1, 10*second)
	var times []sample.Time
	for i := range sample.Time(8) { // They fall at every part of a period.
		times = append(times, 12*second+i*2013*milli)
	}
	alerts := 0
	playWithImports(t, s, func(cat *catalog.Catalog) {
		k := kindOf(cat, 1, bearings)
		k.Count = 10 - k.Count
	}, times, func(r *run, a api.Alert) {
		if alerts++; a.Standing != api.Confirmed || len(a.Without) > 0 {
			r.Errorf("%s was judged without %+v", r.describe(a), a.Without)
		}
	})
	if alerts != 1 {
		t.Errorf("there are %d alerts", alerts)
	}
}

// The gateway is cut off from before the count falls until after it has risen again, so the farm refuses nothing.
// The first record has been sent by then, and the last covers the same time.
func TestABacklogOfASensorThatIsBackHasTheTimeInWhichItWasRetired(t *testing.T) {
	onProtocols(t, func(t *testing.T, h habit) {
		s := small(hotBearing(1, 0))
		s.turbines, s.gateways = 1, []habit{h}
		s.trip(hotBearing(1, 2*second), 1, 1, 0)
		s.trip(hotBearing(1, 2*second), 1, 1, 35*second)
		s.befall(0, sim.Outage, 5*second, 25*second, 0)
		alerts := 0
		playWithImports(t, s, func(cat *catalog.Catalog) {
			k := kindOf(cat, 1, bearings)
			k.Count = 10 - k.Count
		}, []sample.Time{10 * second, 20 * second}, func(r *run, a api.Alert) {
			if alerts++; len(r.sent.refusals) > 0 {
				r.Errorf("the farm has refused %v", r.sent.refusals)
			}
			if reasons := r.reasonsOf(a); len(reasons) > 0 || a.State != api.Complete {
				r.Errorf("%s is %s, and lacks %v", r.describe(a), a.State, r.picture(a).Missing)
			}
		})
		if alerts != 2 {
			t.Errorf("there are %d alerts", alerts)
		}
	})
}

func TestABacklogOfARowThatIsBackHasTheTimeInWhichItWasOut(t *testing.T) {
	onProtocols(t, func(t *testing.T, h habit) {
		hot := rule{"hot", "read nacelle temp | alert if above 70 | snapshot power", rawLimit.anomaly}
		s := small(hot)
		s.turbines, s.gateways = 1, []habit{h}
		s.trip(hot, 1, 1, 35*second)
		s.befall(0, sim.Outage, 5*second, 25*second, 0)
		var had []sample.KindID
		playWithImports(t, s, func(cat *catalog.Catalog) {
			m := &cat.Models[cat.Farms[0].Turbine(1).Model]
			if had != nil {
				m.Kinds = had
				return
			}
			out := kindOf(cat, 1, "wind speed").ID
			had, m.Kinds = m.Kinds, slices.DeleteFunc(slices.Clone(m.Kinds), func(id sample.KindID) bool { return id == out })
		}, []sample.Time{10 * second, 20 * second}, func(r *run, _ api.Alert) {
			asked := r.ask(0, api.SnapshotRequest{Sensors: "wind speed", Turbines: []int{1}, At: api.Time(r.origin + 15*second)})
			r.sleepUntil(r.now() + 20*second)
			if reasons := r.reasonsOf(asked); len(reasons) > 0 || len(r.sent.refusals) > 0 {
				r.Errorf("the record lacks %v, and the farm has refused %v", reasons, r.sent.refusals)
			}
		})
	})
}
