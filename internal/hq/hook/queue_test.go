package hook

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestEachCompleteRevisionIsAMessageOfItsOwn(t *testing.T) {
	policy := model.Policy{Webhooks: []model.Webhook{{ID: "1", Events: []string{api.HookSnapshotSaved}}}}
	row, turns := &index.Row{Alert: records.Alert{Snapshot: "s1"}}, map[int]bool{}
	for range 3 {
		row.Revisions = append(row.Revisions, index.Revision{State: records.Complete})
		var b archive.Batch
		QueueSaved(&b, policy.Webhooks, []*index.Row{row})
		var e event
		must.Do(records.Unmarshal(b.Set[0].Value, &e))
		turns[e.Turns] = true
	}
	if len(turns) != 3 {
		t.Errorf("three revisions give the turns %v, from which ids are made", turns)
	}
}
