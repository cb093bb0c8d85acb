package hq_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const stateRule = "read turbine state | alert if it is 4"

func copyOf(config *records.Config) *records.Config {
	out := &records.Config{}
	must.Do(records.Unmarshal(records.Marshal(config), out))
	return out
}

// running connects as a farm of today's release that runs a configuration, and reports whether it had to recite that.
func (f *farm) running(config *records.Config) (recited bool) {
	said := config.Recite()
	f.connect(f.r.any(), records.Hello{Release: records.Release, Config: config.Version, Digest: said.Config.Digest})
	time.Sleep(time.Second)
	if recited = slices.ContainsFunc(f.forget(), func(d *records.Down) bool { return d.Recite }); recited {
		f.send(records.Up{Recital: said})
		time.Sleep(time.Second)
	}
	return recited
}

// importing adds some sensors to the reference turbine's, and drops any that were added before.
func (r *rig) importing(names ...string) error {
	sheet := string(r.cat.SensorSheet())
	for _, name := range names {
		sheet += name + ",tower,1,mm,10\n"
	}
	config := r.any().Config()
	next := must.Get(catalog.Import(config.Catalog, strings.NewReader(sheet), nil))
	return r.any().Edit(r.Context(), model.Edit{Base: config.Version, Catalog: next})
}

func idOf(config *records.Config, name string) int {
	return slices.IndexFunc(config.Catalog.Kinds, func(k catalog.Kind) bool { return k.Name == name })
}

func TestAFarmThatRunsWhatItShouldChangesNothing(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.rule(oilRule)
		f, ran := r.farm(1), copyOf(r.any().Config())
		if f.running(ran) {
			r.Error("it had to recite today's version")
		}
		r.check(r.importing("mast sway"))
		r.rule(gearboxRule)
		want := r.any().Config().Version
		if f.running(ran); f.awaitDown("the configuration", isConfig).Config.Version != want || r.problems() != "" {
			r.Errorf("being behind took headquarters from version %d to %d, or health says %q", want, r.any().Config().Version, r.problems())
		}
	})
}

func TestWhatAnEarlierReleaseDroppedIsSentAgain(t *testing.T) {
	for name, strip := range map[string]func(*records.Config){
		"part of the catalogue": func(c *records.Config) { c.Catalog.Farms[0].Turbines[0].Neighbours = nil },
		"part of a rule":        func(c *records.Config) { c.Rules[0].Plan.Tests[0].Match = nil },
		"a rule":                func(c *records.Config) { c.Rules = nil },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 1, 1, func(r *rig) {
				r.rule(stateRule)
				f, ran := r.farm(1), copyOf(r.any().Config())
				f.connect(r.any(), records.Hello{Config: ran.Version})
				time.Sleep(time.Second)
				strip(ran)
				f.running(ran)
				got := f.awaitDown("the configuration", isConfig).Config
				if got.Version != ran.Version+1 || got.Catalog.Version != ran.Catalog.Version+1 || got.Rules[0].Version != 2 || r.problems() != "" {
					r.Errorf("it got %+v, and health says %q", got, r.problems())
				}
				if f.running(copyOf(got)) {
					r.Error("it still differs")
				}
			})
		})
	}
}

func TestEqualVersionsAfterADiskImageAreToldApart(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		image := r.any().disk.Crash(nil)
		r.rule(oilRule)
		ran := copyOf(r.any().Config())
		time.Sleep(time.Minute)
		r.startOn(image)
		r.rule(gearboxRule)
		f := r.farm(1)
		f.running(ran)
		if got := f.awaitDown("the configuration", isConfig).Config; got.Rules[0].Version <= ran.Rules[0].Version || got.Rules[0].Text != gearboxRule {
			r.Errorf("it got %+v", got.Rules)
		}
		if said := r.problems(); !strings.Contains(said, "which headquarters has lost") {
			r.Errorf("health says %q", said)
		}
	})
}

func TestARestoreGivesNoSensorAnotherOnesID(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.farm(1)
		f.running(copyOf(r.any().Config()))
		backup := r.backup()
		r.check(r.importing("mast sway"))
		ran := copyOf(r.any().Config())
		time.Sleep(time.Minute)
		r.restore(backup)
		if id := r.any().LastRuleID() + 1; id < r.any().Config().Floor {
			r.Errorf("the next rule would have the id %d", id)
		}

		r.refused(r.importing("blade ice"), "has not heard which sensors farm 1 had")
		f.running(ran)
		r.check(r.importing("blade ice"))
		r.check(r.importing("blade ice", "mast sway"))
		if now := r.any().Config(); idOf(now, "mast sway") != idOf(ran, "mast sway") || idOf(now, "blade ice") <= idOf(ran, "mast sway") {
			r.Errorf("the new kinds are %+v", now.Catalog.Kinds[len(r.cat.Kinds):])
		}
	})
}

func TestAnIDWithTwoMeaningsReachesNoFarm(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		image := r.any().disk.Crash(nil)
		r.check(r.importing("mast sway"))
		ran := copyOf(r.any().Config())
		time.Sleep(time.Minute)
		r.startOn(image)
		r.check(r.importing("blade ice"))
		f := r.farm(1)
		f.running(ran)
		time.Sleep(time.Minute)
		if said := r.problems(); slices.ContainsFunc(f.forget(), isConfig) || !strings.Contains(said, `"blade ice" has the id of its "mast sway"`) {
			r.Errorf("the farm got a configuration, or health says %q", said)
		}

		r.check(r.importing())
		f.awaitDown("the configuration", isConfig)
		r.check(r.importing("blade ice", "mast sway"))
		now, spoilt := r.any().Config(), idOf(ran, "mast sway")
		if said := r.problems(); idOf(now, "blade ice") <= spoilt || idOf(now, "mast sway") <= spoilt || strings.Contains(said, "has the id") {
			r.Errorf("the new kinds are %+v, and health says %q", now.Catalog.Kinds[spoilt:], said)
		}
	})
}

func TestATestRuleThatNobodyEndsIsRemoved(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		test := *r.rule(oilRule)
		test.ID, test.Test = test.ID+1, true
		r.edit(model.Edit{Rules: []model.RuleChange{{Rule: test, What: model.RuleAdded, At: sample.Now()}}})
		if time.Sleep(5*time.Minute + 50*time.Second); len(r.any().Config().Rules) != 2 {
			r.Error("it was removed while its test could be running")
		}
		if time.Sleep(20 * time.Second); len(r.any().Config().Rules) != 1 || r.any().Config().Rules[0].Test {
			r.Errorf("the rules are %+v", r.any().Config().Rules)
		}
	})
}

func TestARestoreGivesNoSensorALostPlaceInASet(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.check(r.importingDoors("A", "B"))
		f := r.farm(1)
		f.running(copyOf(r.any().Config()))
		backup := r.backup()
		r.check(r.importingDoors("A", "B", "C"))
		ran := copyOf(r.any().Config())
		time.Sleep(time.Minute)
		r.restore(backup)

		r.refused(r.importingDoors("A", "B", "D"), "has not heard which sensors farm 1 had")
		f.running(ran)
		r.refused(r.importingDoors("A", "B", "D"), `"D" would take on the past of "C"`)
		r.check(r.importingDoors("A", "B", "C", "D"))
	})
}

func (r *rig) importingDoors(tags ...string) error {
	config := r.any().Config()
	sheet := "name,component,unit,hz,tags\ndoor,tower,mm,1," + strings.Join(tags, ";")
	next := must.Get(catalog.Import(config.Catalog, strings.NewReader(sheet), nil))
	return r.any().Edit(r.Context(), model.Edit{Base: config.Version, Catalog: next})
}
