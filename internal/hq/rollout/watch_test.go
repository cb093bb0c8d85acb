package rollout

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAFarmThatGoesBackAfterTheLastStageStopsTheUpgrade(t *testing.T) {
	atHQ(t, func(h *hq) {
		h.do(h.start("0.6.1", []int{1, 2}))
		h.hear(1, "0.6.1", "")
		h.hear(2, "0.6.1", "")
		if news := must.Get(h.News()); news != "" {
			t.Errorf("once it is done: %s", news)
		}
		h.hear(2, "0.6.0", "it kept stopping")
		u, news := must.Get(h.Show()).Latest, must.Get(h.News())
		if u.State != api.UpgradeStopped || !strings.Contains(u.Why, "farm 2: edge1 went back") || !strings.Contains(news, "has stopped") {
			t.Errorf("%+v, and the news %q", u, news)
		}
		h.after(0, "run,run")
	})
}

func TestANewEdgeCatchesUpWithAFarmThatHasGoneBack(t *testing.T) {
	const atSite = ", installed at the site"
	next := pack("0.6.2", "linux/amd64").Bytes()
	atHQ(t, func(h *hq) {
		must.Get(h.AddPackage(t.Context(), next))
		h.do(h.start("0.6.2", []int{1}))
		must.Get(h.Stop(t.Context(), "ann"))
		hear := func(releases ...string) {
			var report records.Programs
			for _, release := range releases {
				edge := records.EdgeProgram{Machine: signed.Machine{Release: strings.TrimSuffix(release, atSite)}, Away: release == ""}
				if edge.Release == release {
					edge.From = 1
				}
				report.Edges = append(report.Edges, edge)
			}
			h.do(h.Note(t.Context(), 1, &report))
		}
		for _, releases := range [][]string{{"0.6.1", "0.6.1"}, {"0.6.2", "0.6.1", "0.6.0"}, {"", "0.6.1", "0.6.0"}, {"0.6.1" + atSite, "0.6.0", "0.6.0"}} {
			hear(releases...)
			h.after(0, "undo")
		}
		hear("0.6.1", "0.6.1", "0.6.0"+atSite)
		if h.after(0, "final"); must.Get(h.Order(1)).Release != "0.6.1" {
			t.Errorf("its order is %+v", must.Get(h.Order(1)))
		}
	})
}

func TestAnEdgeThatGoesDownAfterwardsReopensNoUpgrade(t *testing.T) {
	atHQ(t, func(h *hq) {
		wantWithEdgeAway := func(state string) {
			t.Helper()
			for range 2 {
				h.do(h.Note(t.Context(), 1, &records.Programs{Edges: []records.EdgeProgram{{Name: "edge1", Away: true}}}))
			}
			if got := must.Get(h.Show()).Farms[0]; got.State != state {
				t.Errorf("it is %+v, want %s", got, state)
			}
		}
		h.do(h.start("0.6.1", []int{1}))
		wantWithEdgeAway(api.FarmWaiting)
		h.hear(1, "0.6.1", "")
		wantWithEdgeAway(api.FarmUpgraded)
		h.hear(1, "0.6.1", "")
		must.Get(h.GoBack(t.Context(), []int{1}, "ann"))
		wantWithEdgeAway(api.FarmGoingBack)
		h.hear(1, "0.6.0", "")
		wantWithEdgeAway(api.FarmWentBack)
	})
}

func TestAStoppedUpgradeIsNoNewsOnceItIsMadeFinal(t *testing.T) {
	atHQ(t, func(h *hq) {
		h.do(h.start("0.6.1", []int{1, 2}))
		h.hear(1, "0.6.1", "")
		if got := must.Get(h.Upgrading()); len(got) != 1 || got[0] != 2 {
			t.Errorf("the farms %v are being upgraded", got)
		}
		h.hear(2, "0.6.0", "it kept stopping")
		before := must.Get(h.News())
		must.Get(h.MakeFinal(t.Context(), nil))
		if after := must.Get(h.News()); !strings.Contains(before, "has stopped") || after != "" {
			t.Errorf("the news is %q, and then %q", before, after)
		}
	})
}
