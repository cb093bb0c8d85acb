package hq_test

import (
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

// holdingRule has a window so short that it can lack a member of the group.
const holdingRule = "read gearbox temps | group by turbine | rolling max 0.1s | alert if above 95"

// misread stores a rule as an earlier release would have, which took its text for another.
func (r *rig) misread(text, takenFor string) {
	rule := snapshottest.Rule(r, r.cat, r.any().LastRuleID()+1, takenFor)
	rule.Text = text
	if rule.Plan.Holds() {
		rule.Plan.Steps[0].Holds = false
	}
	r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *rule, What: model.RuleAdded, By: "ada", At: sample.Now()}}})
}

func TestARuleThatAnEarlierReleaseMisreadIsPutRight(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		const hot = "read gearbox oil temp | alert if above 95 for "
		f := r.farm(1)
		f.connect(r.any(), records.Hello{})
		f.wait(5 * time.Second)
		r.rule(oilRule)
		r.misread(hot+"2s #30 min", hot+"1802s")
		r.misread(holdingRule, holdingRule)
		r.misread(hot+"10s 20s", hot+"30s")
		f.wait(time.Minute)

		if rules := r.any().Config().Rules; rules[0].Version != 1 || rules[1].Version != 2 || rules[2].Version != 2 || rules[3].Version != 1 ||
			rules[1].Plan.Tests[0].For != 2*sample.Second || !rules[2].Plan.Holds() {
			r.Errorf("the rules are %+v", rules)
		}
		if said := r.problems(); !strings.Contains(said, "some rules (4) run as an earlier release read them") {
			r.Errorf("health says %q", said)
		}
	})
}

func TestAFarmsAlertIsCheckedByTheStandInThatItRan(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		stored := snapshottest.Rule(r, r.cat, 1, holdingRule)
		earlier := snapshottest.Rule(r, r.cat, 1, holdingRule).Plan
		earlier.Steps[0].Holds = false
		stored.StandIns = []records.StandIn{{Farms: []int{1}, Plan: earlier}}
		r.check(r.any().AddAsRelease030(r.Context(), stored))
		time.Sleep(time.Minute)
		if rule := r.any().Config().Rules[0]; rule.Version != 2 || rule.StandIns != nil {
			r.Errorf("the rule in force is %+v", rule)
		}
		for id := 1; id <= 2; id++ {
			f, scope := r.connected(id), r.alert(stored.At(id), id, 1, sample.Now()/sample.Second*sample.Second)
			scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
			f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, id, always)})
			f.awaitVerdict(scope, records.Complete, 1, time.Minute)
			if got := r.picture(r.any(), scope, 1).Rule.Plan.Holds(); got != (id == 2) {
				r.Errorf("farm %d's record counts values in force: %v", id, got)
			}
		}
	})
}

func TestEachFarmGivesBackItsOwnPlanOfALostVersion(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		backup := r.backup()
		holding := r.rule(holdingRule)
		earlier := *snapshottest.Rule(r, r.cat, holding.ID, holdingRule)
		earlier.Plan.Steps[0].Holds = false
		r.restore(backup)
		for i, ran := range []*records.Rule{holding, &earlier} {
			f, scope := r.farm(i+1), r.alert(ran, i+1, 1, sample.Now()/sample.Second*sample.Second)
			scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
			f.connect(r.any(), records.Hello{Release: records.Release})
			f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, i+1, always)})
			f.giveBack(ran)
			f.awaitVerdict(scope, records.Complete, 1, time.Minute)
			if got := r.picture(r.any(), scope, 1).Rule.Plan.Holds(); got != ran.Plan.Holds() {
				r.Errorf("farm %d's record counts values in force: %v", i+1, got)
			}
		}
	})
}
