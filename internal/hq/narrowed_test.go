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

func TestAFarmThatARuleHasLeftIsNotSaidToRunIt(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		old, f := r.rule(oilRule), r.connected(1)
		reports := func(want int, rules ...records.RuleStatus) {
			t.Helper()
			f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: r.any().Config().Version, Rules: rules}})
			time.Sleep(6 * time.Second)
			if got := must.Get(r.any().Fleet(t.Context())).Farms[0].Rules; len(got) != want {
				t.Fatalf("it is said to run %+v", got)
			}
		}
		reports(1, records.RuleStatus{Rule: old.ID, Version: old.Version})
		narrowed := snapshottest.Rule(r, r.cat, old.ID, "read gearbox oil temp | only farm 2 | alert if above 95")
		narrowed.Version = old.Version + 1
		r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *narrowed, What: model.RuleChanged}}})
		reports(0)
	})
}
