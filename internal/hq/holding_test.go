package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

// holdingRule has a window so short that it can lack a member of the group.
const holdingRule = "read gearbox temps | group by turbine | rolling max 0.1s | alert if above 95"

func TestARuleThatCountsValuesInForceWaitsForItsFarmsUpgrade(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		plain := r.rule(gearboxRule)
		holding := snapshottest.Rule(r, r.cat, plain.ID+1, holdingRule)
		r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *holding, What: model.RuleAdded, By: "ada", At: sample.Now()}}})
		f := r.farm(1)
		f.connect(r.any(), records.Hello{Marks: true})
		had := f.awaitDown("the configuration", isConfig).Config
		if len(had.Rules) != 1 || had.Rules[0].ID != plain.ID {
			r.Errorf("release 0.2.0 got %+v", had.Rules)
		}
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: had.Version}})
		const why = "the farm runs release 0.2.0, which can't run this rule: upgrade its edges"
		statuses := must.Get(r.any().Fleet(r.Context())).Farms[0].Rules
		if len(statuses) != 1 || statuses[0].Rule != holding.ID || len(statuses[0].Blind[why]) == 0 {
			r.Errorf("the coverage is %+v", statuses)
		}

		f.running(had)
		if got := f.awaitDown("the configuration", isConfig).Config; len(got.Rules) != 2 || got.Version <= had.Version || !got.Rules[1].Plan.Holds() {
			r.Errorf("after its upgrade, it got %+v", got.Rules)
		}
	})
}

func TestAnEditTakesNoRuleFromAFarmThatIsNotUpgraded(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		f := r.farm(1)
		f.connect(r.any(), records.Hello{Marks: true})
		f.wait(5 * time.Second)
		holding := snapshottest.Rule(r, r.cat, 1, holdingRule)
		r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *holding, What: model.RuleAdded, By: "ada", At: sample.Now()}}})
		if got := r.any().Config().At(1).For(2).Rules; len(got) != 1 {
			r.Errorf("release 0.2.0 gets %+v", got)
		}
	})
}
