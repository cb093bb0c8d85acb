package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// giveNewID has a set of sensors go on under another id. After two such changes, that is its first again.
func giveNewID(name string) func(*catalog.Catalog) {
	return func(cat *catalog.Catalog) {
		kinds := &cat.Models[0].Kinds
		at := slices.IndexFunc(*kinds, func(id sample.KindID) bool { return cat.Kinds[id].Name == name })
		heir := cat.Kinds[(*kinds)[at]]
		ids := slices.DeleteFunc(slices.Clone(cat.Kinds), func(k catalog.Kind) bool { return k.Name != name })
		if len(ids) == 3 {
			(*kinds)[at] = ids[0].ID
			slices.Sort(*kinds)
			return
		}
		heir.ID = sample.KindID(len(cat.Kinds))
		cat.Kinds, *kinds = append(cat.Kinds, heir), append(slices.Delete(*kinds, at, at+1), heir.ID)
	}
}

// playWithImports shows a script's alerts to a check. The audit can't check them, since it goes by one catalogue.
func playWithImports(t *testing.T, s *script, change func(*catalog.Catalog), times []sample.Time, check func(*run, api.Alert)) {
	synctest.Test(t, func(t *testing.T) {
		r, finish := newRun(t, s)
		defer finish()
		r.build()
		r.configure()
		for _, at := range times {
			r.reimport(at, change)
		}
		r.perform()
		r.sleepUntil(max(r.now(), 130*second))
		for _, a := range r.list(r.groups[0]) {
			check(r, a)
		}
	})
}

// alertsWithImports tells of a script's alerts and records, which must be complete.
func alertsWithImports(t *testing.T, s *script, change func(*catalog.Catalog), times ...sample.Time) (told []string) {
	playWithImports(t, s, change, times, func(r *run, a api.Alert) {
		p := r.picture(a)
		told = append(told, fmt.Sprintln(a.Time, a.Value, a.Standing, a.Cleared, a.State, p.Missing))
		if a.State != api.Complete {
			r.Errorf("the record is %s: %+v", a.State, p.Missing)
		}
	})
	return told
}

func TestANewIDNeitherEndsNorBeginsASilence(t *testing.T) {
	for name, c := range map[string]struct {
		at     []sample.Time
		silent sample.Time
		alerts int
	}{
		"within":    {[]sample.Time{25 * second}, 30 * second, 1},
		"and back":  {[]sample.Time{15 * second, 20 * second, 25 * second}, 30 * second, 1},
		"too short": {[]sample.Time{25 * second}, 18 * second, 0},
	} {
		for _, protocol := range []protocol{line, batch} {
			t.Run(fmt.Sprint(name, " ", protocol), func(t *testing.T) {
				t.Parallel()
				alerts := func(imports []sample.Time) (told []string) {
					s := small(rule{name: name, text: "read nacelle temp | alert if silent for 20s"})
					s.turbines, s.gateways = 1, []habit{{protocol: protocol, components: components}}
					s.befall(0, sim.Silence, 10*second, c.silent, 0)
					playWithImports(t, s, giveNewID("nacelle temp"), imports, func(_ *run, a api.Alert) {
						told = append(told, fmt.Sprintln(a.Time, a.Standing, a.Cleared))
					})
					return told
				}
				if want, got := alerts(nil), alerts(c.at); len(want) != c.alerts || !slices.Equal(got, want) {
					t.Errorf("the alerts are\n%v\nand with no import\n%v", got, want)
				}
			})
		}
	}
}

func TestANewIDChangesNoAlert(t *testing.T) {
	hot := sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 25 * second}
	for name, c := range map[string]struct {
		text, moved string
		at          []sample.Time
	}{
		"a wait for clearing": {"read nacelle temp | only while " + switchName + " above 0 | alert if above 70", switchName, []sample.Time{42 * second}},
		"a hold":              {"read nacelle temp | only while wind speed above -1 | alert if above 70 for 20s", "wind speed", []sample.Time{22 * second}},
		"a window, twice": {
			"read nacelle temp | group by turbine | rolling min 20s | alert if above 70", "nacelle temp", []sample.Time{16 * second, 24 * second},
		},
		"a window's end": {
			"read nacelle temp | only while " + switchName + " above 0 | rolling min 2s | alert if above 70", switchName, []sample.Time{16 * second, 22 * second, 30 * second},
		},
		"and back": {
			"read nacelle temp | group by turbine | rolling min 20s | alert if above 70", "nacelle temp", []sample.Time{14 * second, 19 * second, 24 * second},
		},
		"across turbines": {"read nacelle temp | rolling min 20s | group by farm | take highest | alert if above 70", "nacelle temp", []sample.Time{22 * second}},
	} {
		for _, protocol := range []protocol{line, batch} {
			t.Run(fmt.Sprint(name, " ", protocol), func(t *testing.T) {
				t.Parallel()
				story := func() *script {
					s := small(rule{name, c.text, hot})
					s.turbines, s.taps = 2, []tap{{-minute, 1}}
					s.gateways = []habit{{protocol: protocol, components: append(slices.Clone(components), tapComponent)}}
					s.trip(s.rules[0], 1, 1, 10*second)
					return s
				}
				want, got := alertsWithImports(t, story(), nil), alertsWithImports(t, story(), giveNewID(c.moved), c.at...)
				if len(want) != 1 || !slices.Equal(got, want) {
					t.Errorf("the alerts are\n%v\nand with no import\n%v", got, want)
				}
			})
		}
	}
}

// The switch has gone to one of a batch gateway's components, which has no samples of it, and dials again after the new id.
func TestABatchGatewayDoesNotSpeakForAFieldSwitchUnderItsNewID(t *testing.T) {
	s := small(rule{"gated", "read nacelle temp | only while " + switchName + " above 0 | alert if above 70 | snapshot everything",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 2 * second}})
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: batch, components: components}, {protocol: line, components: []string{tapComponent}, steady: true}}
	s.befall(1, sim.Outage, 20*second, 2*second, 0)
	s.trip(s.rules[0], 1, 1, 40*second)
	change := func(cat *catalog.Catalog) {
		giveNewID(switchName)(cat)
		kindOf(cat, 1, switchName).Component = "grid"
	}
	if told := alertsWithImports(t, s, change, 10*second); len(told) != 1 {
		t.Errorf("the alerts are %v", told)
	}
}

// Turbine 2 has the second model for a moment, and gets it again between two alerts whose records overlap.
func TestAnIDThatComesBackHasThePastThatAnEarlierRecordAskedFor(t *testing.T) {
	both := rule{"both", "read nacelle temp | alert if above 70 | snapshot tap position, power", rawLimit.anomaly}
	s := small(both)
	s.turbines, s.taps = 3, []tap{{-minute, 1}, {100 * second, 2}, {106 * second, 1}}
	s.trip(both, 1, 2, 85*second)
	s.trip(both, 1, 2, 128*second)
	imports, isChecked := 0, false
	playWithImports(t, s, func(cat *catalog.Catalog) {
		giveOwnRows(cat, switchName, "power")
		if imports++; imports > 1 {
			swapModel(cat)
		}
	}, []sample.Time{2 * second, 5 * second, 10 * second, 125 * second}, func(r *run, _ api.Alert) {
		if isChecked {
			return
		}
		isChecked = true
		r.sleepUntil(230 * second)
		r.ask(0, api.SnapshotRequest{Turbines: []int{2}, At: api.Time(r.origin + 70*second)})
		r.sleepUntil(r.now() + 20*second)
		for _, a := range append(r.list(r.groups[0]), r.byHand(1)...) {
			if reasons := r.reasonsOf(a); len(reasons) > 0 {
				r.Errorf("the record lacks %v", reasons)
			} else if a.State != api.Complete || a.Revision != 1 {
				r.Errorf("the record is %s in revision %d", a.State, a.Revision)
			}
		}
	})
}
