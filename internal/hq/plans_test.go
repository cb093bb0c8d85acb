package hq_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The first two have a new field each, and the third only weighs its power otherwise.
var rulesWithNewPlans = []string{
	"read power | rolling mean 10 s | compare with power curve in % | alert if below -10",
	"read power | rolling mean 1 day | compare with farm | alert if above 500",
	"read power | rolling mean 1 min | compare with power curve in % | alert if below -10",
}

// withCurves gives two farms a slow wind and a power curve, and returns a catalogue that has a mark for no value too.
func (r *rig) withCurves() *catalog.Catalog {
	componentOf := func(name string) string { return r.cat.Kinds[idOf(r.any().Config(), name)].Component }
	sensors := fmt.Sprintf("name,component,count,unit,hz,no value\npower,%s,1,kW,1,\nwind speed,%s,1,m/s,0.1,", componentOf("power"), componentOf("wind speed"))
	const layout = "farm,turbine,power curve\n1,1,3=0; 8=880; 12=2000\n1,2\n1,3\n1,4\n2,1\n2,2\n2,3\n2,4\n"
	r.cat = must.Get(catalog.Import(r.cat, strings.NewReader(sensors), strings.NewReader(layout)))
	r.edit(model.Edit{Catalog: r.cat})
	return must.Get(catalog.Import(r.cat, strings.NewReader(sensors+"-999"), nil))
}

func hasNewPlan(rule records.Rule) bool {
	return slices.ContainsFunc(rule.Plan.Steps, func(s plan.Step) bool { return s.SlowWind || s.AllowsForHoles || s.Holds })
}

// takeConfig waits for a configuration, and says that each of its rules watches a turbine.
func (f *farm) takeConfig() *records.Config {
	config := f.awaitDown("the configuration", isConfig).Config
	status := records.Status{At: sample.Now(), Config: config.Version}
	for _, rule := range config.Rules {
		status.Rules = append(status.Rules, records.RuleStatus{Rule: rule.ID, Version: rule.Version, Watched: 1})
	}
	f.send(records.Up{Status: &status})
	f.forget()
	return config
}

// latestConfig returns the latest that comes in some seconds. It wants each to have every rule, with new plans or not.
func (f *farm) latestConfig(wantsNew bool) (latest *records.Config) {
	f.r.Helper()
	time.Sleep(10 * time.Second)
	for _, down := range f.forget() {
		if down.Config == nil {
			continue
		}
		if latest = down.Config; !wantsNew && slices.ContainsFunc(latest.Rules, hasNewPlan) {
			f.r.Errorf("version %d has plans that the farm would misread", latest.Version)
		}
	}
	if latest == nil || len(latest.Rules) != len(rulesWithNewPlans) {
		f.r.Fatalf("it got %+v", latest)
	}
	if wantsNew && slices.ContainsFunc(latest.Rules, func(r records.Rule) bool { return !hasNewPlan(r) }) {
		f.r.Errorf("version %d lacks new plans", latest.Version)
	}
	f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: latest.Version}})
	return latest
}

func TestEachFarmRunsThePlanThatItsReleaseCan(t *testing.T) {
	for name, isKnown := range map[string]bool{"rules are added beside it": true, "it joins later": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 3, 2, func(r *rig) {
				r.withCurves()
				old, upgraded := r.farm(1), r.connected(2)
				if isKnown {
					old.connect(r.any(), records.Hello{Release: records.OldestPeer})
					time.Sleep(time.Second)
				}
				for _, text := range rulesWithNewPlans {
					r.rule(text)
				}
				if !isKnown {
					old.connect(r.any(), records.Hello{Release: records.OldestPeer})
				}
				had := old.latestConfig(false)
				upgraded.connect(r.any(), records.Hello{})
				upgraded.latestConfig(true)
				for _, rule := range had.Rules {
					if ran, _ := r.any().RuleOf(&records.Alert{Farm: 1, Rule: rule.ID, Version: rule.Version}); ran.Print() != rule.Print() {
						r.Errorf("headquarters checks rule %d by another plan than the farm got", rule.ID)
					}
				}

				old.connect(r.any(), records.Hello{Release: records.OldestPeer, Config: had.Version, Digest: had.Recite().Config.Digest})
				if time.Sleep(10 * time.Second); slices.ContainsFunc(old.forget(), func(d *records.Down) bool { return d.Recite || d.Config != nil }) {
					r.Error("it was taken to differ from what it was given")
				}

				old.running(had)
				for i, rule := range old.latestConfig(true).Rules {
					if rule.Version != had.Rules[i].Version+1 || r.any().Config().Rules[i].StandIns != nil {
						r.Errorf("after the upgrade, rule %d went from version %d to %d", rule.ID, had.Rules[i].Version, rule.Version)
					}
				}
			})
		})
	}
}

func TestAFarmThatJoinsOnAnEarlierReleaseGetsNoCatalogueThatItWouldMisread(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		r.edit(model.Edit{Catalog: r.withCurves()})
		f := r.farm(1)
		f.connect(r.any(), records.Hello{Release: records.OldestPeer})
		if time.Sleep(10 * time.Second); slices.ContainsFunc(f.forget(), isConfig) {
			r.Error("it got the catalogue")
		}
		if said := r.problems(); !strings.Contains(said, "upgrade farm 1 now") || !strings.Contains(said, "'no value' for wind speed") {
			r.Errorf("health says %q", said)
		}
		f.connect(r.any(), records.Hello{})
		f.awaitDown("the configuration", isConfig)
		if said := r.problems(); said != "" {
			r.Errorf("after its upgrade, health says %q", said)
		}
	})
}
