package web_test

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestABudgetThatWouldEraseSamplesIsAskedAbout(t *testing.T) {
	backend, site := headquarters(t)
	set := func(text string, confirm bool) error {
		return errOf(site.SetFarmSettings(t.Context(), 1, api.SettingsRequest{Text: &text, Confirm: confirm}))
	}
	refused(t, set("hold_mb = 250", false), api.CodeNeedsConfirm, "all but 250 MB")
	backend.With(func(s *webtest.State) {
		edges := []records.EdgeHealth{{Name: "a", HoldBytes: 9e9}, {Name: "b", HoldBytes: 20e9, OutboxBytes: 3e9}}
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Health: records.Health{Edges: edges}}}
	})
	refused(t, set("hold_mb = 16000", false), api.CodeNeedsConfirm, "that b keeps")
	refused(t, set("[edges.b]\noutbox_mb = 2000", false), api.CodeNeedsConfirm, "outbox_mb = 2000")
	equal(t, "the latest version", must.Get(site.FarmSettings(t.Context(), 1)).Latest, 0)
	must.Do(set("[edges.a]\nhold_mb = 16000", false))
	must.Do(set("hold_mb = 1", true))
	must.Do(set("hold_mb = 1\nlink_mbps = 2", false))
}
