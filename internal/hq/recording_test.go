package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestARuleThatRecordsNeedsUpgradedFarmsAndRoomInTheBudget(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		add := func(text string) error {
			rule := snapshottest.Rule(r, r.cat, r.any().LastRuleID()+1, "read power | record if above 1000 | "+text)
			return r.any().Edit(r.Context(), model.Edit{Base: r.any().Config().Version, Rules: []model.RuleChange{{Rule: *rule, What: model.RuleAdded}}})
		}
		for _, release := range []int{5, records.Release} {
			f := r.farm(1)
			f.connect(r.any(), records.Hello{Release: release})
			if f.wait(time.Minute); release < records.Release6 {
				r.refused(add("at most every 7 days"), "'record if' needs release 0.6.0. Upgrade farm 1")
			}
		}
		r.refused(add("at most every 10 min | snapshot everything"), "recordings get 100.0 MB, which is half of the budget")
		r.check(add("at most every 7 days | snapshot everything"))
	})
}
