package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestEachOutageSaysWhatToDoAndTheWorstComesFirst(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(10, 1))
	site := webtest.Serve(t, backend, web.Options{})
	live, down := records.EdgeHealth{Name: "a", State: "live", SensorsSeen: 5}, records.EdgeHealth{Name: "b", State: "down"}
	with := func(change func(*records.EdgeHealth)) []records.EdgeHealth {
		edge := live
		change(&edge)
		return []records.EdgeHealth{edge}
	}
	backend.With(func(s *webtest.State) {
		s.Fleet.HQ = []records.EdgeHealth{{Name: "hq1", State: "live", Problems: []string{"something of a later release"}}}
		for i, health := range []records.Health{
			{Edges: []records.EdgeHealth{live, live, down}, Links: []records.LinkHealth{{Name: "dish", Up: true}, {Name: "4G"}}},
			{Edges: []records.EdgeHealth{live, down}},
			{Edges: with(func(e *records.EdgeHealth) { e.SensorsSeen = 0 })},
			{Edges: with(func(e *records.EdgeHealth) { e.Voteless = true })},
			{Edges: with(func(e *records.EdgeHealth) { e.HorizonLag = sample.Minute })},
			{Edges: []records.EdgeHealth{live}, Unread: 1},
			{},
			{Edges: []records.EdgeHealth{live}},
			{Edges: []records.EdgeHealth{live}},
			{Edges: []records.EdgeHealth{down}},
		} {
			s.Fleet.Farms = append(s.Fleet.Farms, model.Farm{ID: i + 1, LinkUp: i < 9, Behind: i == 7, Health: health})
		}
	})
	var got []string
	for _, o := range must.Get(site.Fleet(t.Context())).Outages {
		if got = append(got, fmt.Sprint(o.Farm, " ", o.Level, " ", o.Title)); len(o.Next) < 20 || strings.Contains(o.Next, "MACHINE") || !strings.Contains(o.Next, o.Machine) {
			t.Errorf("%+v says too little of what to do", o)
		}
	}
	equal(t, "the outages", strings.Join(got, "; "), "3 stopped No sensor heard; 2 doubt No quorum; 4 doubt Disks failing; 5 doubt Alerts are late; "+
		"6 doubt Alerts are late; 7 doubt No report yet; 8 doubt Link is behind; 10 doubt No link; "+
		"1 warning Machine down; 1 warning One link down; 2 warning Machine down; 0 warning Machine needs an admin")
}

func TestAnEdgeThatIsDownInAnUpgradeIsNotFirstTakenForBroken(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(2, 1))
	live := records.EdgeHealth{Name: "a", State: "live", SensorsSeen: 5}
	health := records.Health{Edges: []records.EdgeHealth{live, live, {Name: "b", State: "down"}}}
	backend.With(func(s *webtest.State) {
		s.Fleet.Farms, s.Fleet.Upgrading = []model.Farm{{ID: 1, LinkUp: true, Health: health}, {ID: 2, LinkUp: true, Health: health}}, []int{2}
	})
	var upgraded []bool
	for _, o := range must.Get(webtest.Serve(t, backend, web.Options{}).Fleet(t.Context())).Outages {
		upgraded = append(upgraded, strings.HasPrefix(o.Next, "Its farm is being upgraded"))
	}
	equal(t, "whether each is put down to the upgrade", fmt.Sprint(upgraded), "[false true]")
}

func TestAFarmsResponderIsToldOfAFailingReceiverOfTheirOwnAndNoMore(t *testing.T) {
	c := newContractor(t)
	c.backend.With(func(s *webtest.State) {
		long := sample.Now() - sample.Minute
		s.Fleet.Undelivered = []model.Undelivered{
			{Webhook: "w1", Label: `"night duty"`, Farms: []int{1, 2}, Since: long, Reason: "hidden", To: []string{"hidden@example.com"}},
			{Webhook: "w2", Label: `"hidden"`, Farms: []int{1}, Since: long},
			{Webhook: "w3", Label: `"hidden, since it has only just failed"`, Since: sample.Now() + sample.Hour},
		}
	})
	said := fmt.Sprint(must.Get(webtest.Client(t, c.token, c.URL).Handover(t.Context(), 0)).Outages)
	if !strings.Contains(said, `"night duty" have not been delivered`) || !strings.Contains(said, "alerts of farm 2 yourself") || strings.Contains(said, "hidden") {
		t.Error(said)
	}
}

func TestAHandoverHasEachFarmsAlertsAndAllThatIsNotWatched(t *testing.T) {
	backend := webtest.NewBackend(catalog.Reference(3, 90))
	site := webtest.Serve(t, backend, web.Options{})
	add := func(name, text string, isTrial bool) api.Rule {
		return must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: name, Text: text, Trial: &isTrial, Confirm: true}))
	}
	bearing, oil := add("bearing", hot, false), add("oil", "read gearbox oil temp | alert if above 95", false)
	add("new", "read gearbox oil temp | alert if above 90", true)
	must.Get(site.Shelve(t.Context(), api.Shelf{Farm: 2, Turbine: 9, Reason: "crew", Until: api.At(time.Now().Add(time.Hour))}))
	must.Get(site.Shelve(t.Context(), api.Shelf{Farm: 2, Turbine: 10, Rule: oil.ID, Reason: "crew", Until: api.At(time.Now().Add(time.Hour))}))
	backend.With(func(s *webtest.State) {
		health := records.Health{Edges: []records.EdgeHealth{{State: "live", SensorsSeen: 5}}, Silent: []int{4}}
		blind := map[string][]int{"no value": {4, 5}}
		rules := []records.RuleStatus{{Rule: bearing.ID, Version: 1, Watched: 88, Blind: blind}, {Rule: oil.ID, Version: 1, Watched: 88, Blind: blind}}
		s.Fleet.Farms = []model.Farm{{ID: 2, LinkUp: true, Config: s.Config.Version, Health: health, Rules: rules}, {ID: 3, LinkUp: true, Config: s.Config.Version, Health: records.Health{Edges: health.Edges}, Rules: rules[:1]}}
	})
	backend.Put(webtest.Storm(bearing, "storm", 3000)...)
	others := webtest.Storm(oil, "other", 7)
	for i := range others {
		if others[i].Farm = 2; i >= 3 {
			others[i].Cleared = others[i].Time + 1
		}
	}
	others[0].Severity, others[1].Ack, others[2].Shelved = plan.Critical, &records.Ack{By: "ann"}, true
	others[3].Ack, others[4].Standing, others[5].Shelved = &records.Ack{By: "ann"}, records.Withdrawn, true
	backend.Put(others...)

	h := must.Get(site.Handover(t.Context(), api.Time(webtest.Epoch-1)))
	words := func(groups []api.AlertGroup) (text string) {
		for _, g := range groups {
			text += fmt.Sprintf("farm %d %s: %d of %d, on %s. ", g.First.Farm, g.First.Severity, g.Unacked, g.Count, api.Numbered("turbine", g.Turbines))
		}
		return text
	}
	equal(t, "active", words(h.Active), "farm 2 critical: 1 of 1, on turbine 1. farm 1 alert: 3000 of 3000, on turbines 1-90. farm 2 alert: 0 of 1, on turbine 2. ")
	equal(t, "shelved", words(h.Shelved)+h.Shelves[0].Reason, "farm 2 alert: 1 of 1, on turbine 3. crew")
	equal(t, "missed", words(h.Missed), "farm 2 alert: 1 of 1, on turbine 7. ")
	equal(t, "missed since later", words(must.Get(site.Handover(t.Context(), api.Time(webtest.Epoch+sample.Second))).Missed), "")
	var unwatched []string
	for _, u := range h.Unwatched {
		unwatched = append(unwatched, fmt.Sprint(u.Farm, " ", len(u.Turbines), " ", u.Rules, " ", u.Reason))
	}
	equal(t, "not watched", strings.Join(unwatched, "\n"), `1 0 [] it is not known to be watched: see its outage
2 1 [] every rule is shelved
2 1 [] no rule that rings is testing them
2 1 [] no sensor is heard
3 2 [] no rule that rings is testing them
0 0 [{3 new}] on trial, and so not ringing
2 1 [{1 bearing} {2 oil}] no value
2 1 [{2 oil}] shelved, and so not ringing
3 2 [{1 bearing}] no value
3 90 [{2 oil}] the farm has not reported running this rule`)
}
