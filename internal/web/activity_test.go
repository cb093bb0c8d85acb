package web_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestActivityCountsAWeekAndWhatStillStands(t *testing.T) {
	backend, site := headquarters(t)
	var rules []api.Rule
	for limit := range 4 {
		rules = append(rules, must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: fmt.Sprint("read gearbox bearing temp | alert if above ", 95+limit)})))
	}
	now, day := sample.Now(), 24*sample.Hour
	past := func(rule api.Rule, count int, age sample.Time, active bool) []model.Alert {
		alerts := webtest.Storm(rule, "s", count)
		for i := range alerts {
			alerts[i].Time += now - age - webtest.Epoch
			if !active {
				alerts[i].Cleared = alerts[i].Time + 1
			}
		}
		return alerts
	}
	standing, withdrawn := past(rules[0], 2, 20*day, true), past(rules[1], 1, day, false)
	withdrawn[0].Standing = records.Withdrawn
	backend.Put(slices.Concat(standing, withdrawn, past(rules[2], 1261, 6*day, false), past(rules[2], 5, 8*day, false), past(rules[3], 9, day, true))...)
	must.Do(site.RemoveRule(t.Context(), rules[3].ID))

	got := decode[api.Activity](asAdmin(t, site, http.MethodGet, "/rules/activity", "").body).Rules
	equal(t, "rules", len(got), 3)
	equal(t, "where the noisiest is", *got[0].Noisiest, api.PlaceCount{Farm: 1, Turbine: 1, Alerts: 15})
	got[0].Noisiest = nil
	equal(t, "the noisiest", got[0], api.RuleActivity{Rule: rules[2].ID, Alerts: 1261})
	equal(t, "the standing one", got[1], api.RuleActivity{Rule: rules[0].ID, Active: 2, ActiveSince: api.Time(standing[0].Time)})
	equal(t, "the one that never fired", got[2], api.RuleActivity{Rule: rules[1].ID})
}

func TestActivityCountsOnlyAWeeksRecordings(t *testing.T) {
	backend, site := headquarters(t)
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: "read power | record if above 1 MW | at most every 7 days", Confirm: true}))
	for days := range sample.Time(10) {
		asked, at := records.ByHand{Number: uint64(days), By: records.ByWindsnap, Reason: records.OfRule, Rule: rule.ID}, sample.Now()-days*24*sample.Hour-sample.Hour
		backend.Put(model.Alert{Alert: asked.Alert(1, 1, at, at)})
	}
	got := decode[api.Activity](asAdmin(t, site, http.MethodGet, "/rules/activity", "").body).Rules
	equal(t, "its week", got[0], api.RuleActivity{Rule: rule.ID, Recordings: 7})
}

func TestAnAlertHasItsTurbinesOwnName(t *testing.T) {
	cat := catalog.Reference(1, 2)
	cat.Farms[0].Turbines[0].Name = "HOT_T10"
	backend := webtest.NewBackend(cat)
	site := webtest.Serve(t, backend, web.Options{})
	alerts := webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: hot})), "s", 2)
	backend.Put(alerts...)
	for i, want := range []string{"farm 1, turbine 1 (HOT_T10)", "farm 1, turbine 2"} {
		got := must.Get(site.Alert(t.Context(), alerts[i].ID().String()))
		equal(t, "place", got.Place(), want)
	}
}
