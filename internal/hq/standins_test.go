package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// latestConfig returns the last configuration that the farm is sent in a minute.
func (f *farm) latestConfig() (config *records.Config) {
	time.Sleep(time.Minute)
	for _, down := range f.forget() {
		if isConfig(down) {
			config = down.Config
		}
	}
	if config == nil {
		f.r.Fatal("no configuration came")
	}
	return config
}

func TestNoFarmWaitsForAnothersUpgrade(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		old, upgraded := r.farm(1), r.farm(2)
		old.connect(r.any(), records.Hello{Marks: true})
		upgraded.connect(r.any(), records.Hello{Marks: true, Release: records.Release})
		r.misread(holdingRule, holdingRule)
		configs := []*records.Config{old.latestConfig(), upgraded.latestConfig()}
		for i, f := range []*farm{old, upgraded} {
			rules := configs[i].Rules
			if len(rules) != 1 || rules[0].Version != 2 || rules[0].Plan.Holds() != (f == upgraded) || rules[0].StandIns != nil {
				r.Fatalf("farm %d got %+v", i+1, rules)
			}
		}
		if upgraded.running(configs[1]) {
			r.Error("a farm that runs what it was sent had to recite")
		}

		old.running(configs[0])
		if rule := old.latestConfig().Rules[0]; !rule.Plan.Holds() || rule.Version != 3 || r.problems() != "" {
			r.Errorf("after its upgrade, the farm got %+v, and health says %q", rule, r.problems())
		}

		// Each farm's alert of version 2 is checked by what that farm ran, also after its upgrade.
		for i, f := range []*farm{old, upgraded} {
			f.connect(r.any(), records.Hello{})
			scope := r.alert(&configs[i].Rules[0], i+1, 1, sample.Now()/sample.Second*sample.Second)
			scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
			f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, i+1, always)})
			f.awaitVerdict(scope, records.Complete, 1, time.Minute)
			if got := r.picture(r.any(), scope, 1).Rule.Plan.Holds(); got != (f == upgraded) {
				r.Errorf("farm %d's record counts values in force: %v", i+1, got)
			}
		}
	})
}

func TestAFarmKeepsItsReadingIfItCannotRunTodays(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		old, upgraded := r.farm(1), r.farm(2)
		old.connect(r.any(), records.Hello{})
		upgraded.connect(r.any(), records.Hello{Marks: true, Release: records.Release})
		r.misread(stateRule, "read turbine state | alert if above 3")
		if rules := old.latestConfig().Rules; len(rules) != 1 || rules[0].Version != 2 || rules[0].Plan.Tests[0].Match != nil {
			r.Errorf("release 0.1.0 got %+v", rules)
		}
		if rules := upgraded.latestConfig().Rules; rules[0].Plan.Tests[0].Match == nil {
			r.Errorf("the upgraded farm got %+v", rules)
		}
		old.connect(r.any(), records.Hello{Marks: true})
		if rules := old.latestConfig().Rules; rules[0].Plan.Tests[0].Match == nil {
			r.Errorf("release 0.2.0 got %+v", rules)
		}
	})
}

func TestEachFarmGivesBackItsOwnPlanOfALostVersion(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		backup := r.backup()
		holding := r.rule(holdingRule)
		earlier := *holding
		earlier.Plan.StopHolding()
		r.restore(backup)
		for i, ran := range []*records.Rule{holding, &earlier} {
			f, scope := r.farm(i+1), r.alert(ran, i+1, 1, sample.Now()/sample.Second*sample.Second)
			scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
			f.connect(r.any(), records.Hello{Release: records.Release})
			f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, i+1, always)})
			f.awaitVerdict(scope, records.Partial, 1, promptly)
			f.wait(9 * time.Second)
			answers := []records.Answer{{Rule: ran}, {Catalog: r.cat}}
			for _, answer := range answers[:2-i] { // The catalogue is asked for once.
				answer.N = f.awaitDown("a question", isAsk).Ask.N
				f.send(records.Up{Answer: &answer})
			}
			f.awaitVerdict(scope, records.Complete, 2, time.Minute)
			if got := r.picture(r.any(), scope, 2).Rule.Plan.Holds(); got != ran.Plan.Holds() {
				r.Errorf("farm %d's record counts values in force: %v", i+1, got)
			}
		}
	})
}
