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

// alertsWithImports tells of a script's alerts and records. The audit can't, since it goes by one catalogue.
func alertsWithImports(t *testing.T, s *script, change func(*catalog.Catalog), times ...sample.Time) (told []string) {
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
			p := r.picture(a)
			told = append(told, fmt.Sprintln(a.Time, a.Value, a.Standing, a.Cleared, a.State, p.Missing))
			if a.State != api.Complete {
				r.Errorf("the record is %s: %+v", a.State, p.Missing)
			}
		}
	})
	return told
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
