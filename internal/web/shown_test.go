package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestAHandoverHasWhatEndedOrArrivedInTheShift(t *testing.T) {
	s := newCaseSite(t)
	for turbine, minutes := range map[int][2]sample.Time{1: {10, 99}, 2: {99, 10}, 3: {99, 99}} {
		s.raise(1, turbine, 100, func(a *model.Alert) {
			a.Raised, a.Cleared, a.Received = a.Time, s.now-minutes[0]*sample.Minute, s.now-minutes[1]*sample.Minute
		})
	}
	missed := must.Get(s.Handover(t.Context(), api.Time(s.now-sample.Hour))).Missed
	if len(missed) != 1 || fmt.Sprint(missed[0].Turbines) != "[1 2]" {
		t.Errorf("got %+v", missed)
	}
}

func TestAHandoverCountsEachSeverityApartAndMarksTheProvisional(t *testing.T) {
	s := newCaseSite(t)
	s.raise(1, 1, 5, func(a *model.Alert) { a.Severity, a.Ack = plan.Critical, &records.Ack{By: "ann"} })
	s.raise(1, 2, 5, func(a *model.Alert) { a.Severity, a.Standing = plan.Warn, records.Provisional })
	var got string
	for _, g := range must.Get(s.Handover(t.Context(), 0)).Active {
		got += fmt.Sprintf("%s: %d unacknowledged, %d provisional. ", g.First.Severity, g.Unacked, g.Provisional)
	}
	equal(t, "the groups", got, "warn: 1 unacknowledged, 1 provisional. critical: 0 unacknowledged, 0 provisional. ")
}

func TestCountsLeaveOutWithdrawnAlertsAndSaySo(t *testing.T) {
	s := newCaseSite(t)
	s.raise(1, 1, 5)
	s.raise(1, 1, 4, func(a *model.Alert) { a.Standing = records.Withdrawn })
	counts := must.Get(s.CountAlerts(t.Context(), client.AlertSearch{}))
	equal(t, "all", fmt.Sprint(counts.Count, counts.Withdrawn, counts.Turbines[0].Count, counts.Turbines[0].Latest), fmt.Sprint(1, 1, 1, api.Time(s.now-5*sample.Minute)))
	equal(t, "those asked for", must.Get(s.CountAlerts(t.Context(), client.AlertSearch{Standing: api.Withdrawn})).Count, 1)
}

func TestPresentNamesFindEarlierAlerts(t *testing.T) {
	s, ctx := &pastCase{caseSite: newCaseSite(t)}, t.Context()
	s.rule = must.Get(s.AddRule(ctx, api.RuleRequest{Name: "Stop", Text: "read turbine state | alert if faulted", Confirm: true}))
	id := s.backend.Config().Rules[1].Plan.Read[0].Kind
	faulted := func(a *model.Alert) { a.Key.Kind, a.Value = id, catalog.StateFault }
	s.raise(1, 1, 20, faulted)
	s.reimport(0, func(c *catalog.Catalog) {
		kind := &c.Kinds[id]
		kind.Name, kind.Component, kind.Aliases = "operating mode", "plc", []string{kind.Name}
	})
	s.rule = must.Get(s.ChangeRule(ctx, s.rule.ID, api.RuleRequest{Name: "Tripped", Text: s.rule.Text, Confirm: true}))
	s.raise(1, 1, 10, faulted)
	for _, search := range []client.AlertSearch{{Words: "operating mode"}, {Component: "plc"}, {Words: "tripped"}} {
		equal(t, fmt.Sprintf("%+v", search), len(must.Get(s.Alerts(ctx, search))), 2)
	}
	equal(t, "the codes", fmt.Sprint(must.Get(s.CountAlerts(ctx, client.AlertSearch{})).Codes), fmt.Sprint([]api.CodeCount{{Sensor: "operating mode", Code: catalog.StateFault, Word: "faulted", Count: 2}}))
}

func TestACaseSaysThatItsFarmWasNotHeard(t *testing.T) {
	s := newCaseSite(t)
	id := s.open(api.CaseRequest{Add: []string{s.raise(1, 1, 5)}})
	for _, isUp := range []bool{false, true} {
		s.backend.With(func(state *webtest.State) { state.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: isUp}} })
		files, _ := s.export(id, client.CaseExport{Days: 1})
		equal(t, "whether it says so", strings.Contains(textOf(files, "case.html"), "as last heard"), !isUp)
	}
}
