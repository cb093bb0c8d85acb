package web_test

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestSearchByVerdictCodeComponentAndWords(t *testing.T) {
	backend, site := headquarters(t)
	heat := webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "Überhitzt", Text: hot})), "s1", 1200)
	stops := webtest.Storm(must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "stop", Text: "read turbine state | alert if not producing", Confirm: true})), "s2", 3)
	state := backend.Config().Catalog.Names().Find("turbine state")[0].Kind
	for i := range stops {
		stops[i].Key.Kind, stops[i].Value = state, []float64{catalog.StateStopped, catalog.StateFault, catalog.StateFault}[i]
	}
	heat[0].Value = catalog.StateFault // No code, though it is the same number.
	heat[1].Review.Verdict, heat[1].Review.Note = "bad sensor", "Loose probe, WO-17"
	stops[2].Ack = &records.Ack{By: "ann", Note: "crew found a loose bolt"}
	backend.Put(append(heat, stops...)...)
	for _, c := range []struct {
		search client.AlertSearch
		want   int
	}{
		{client.AlertSearch{Verdict: "Bad sensor"}, 1},
		{client.AlertSearch{NoVerdict: true}, 1202},
		{client.AlertSearch{Code: new(int(catalog.StateFault))}, 2},
		{client.AlertSearch{Code: new(int(catalog.StateStopped))}, 1},
		{client.AlertSearch{Component: " Gearbox"}, 1200},
		{client.AlertSearch{Words: "LOOSE"}, 2},
		{client.AlertSearch{Words: "loose faulted"}, 1},
		{client.AlertSearch{Words: "wo-17 überhitzt bearing"}, 1},
		{client.AlertSearch{Words: "temp 6"}, 180},
		{client.AlertSearch{Words: "bolt", Component: "gearbox"}, 0},
	} {
		what := fmt.Sprintf("%+v", c.search)
		equal(t, what, len(must.Get(site.Alerts(t.Context(), c.search))), c.want)
		equal(t, "the count of "+what, must.Get(site.CountAlerts(t.Context(), c.search)).Count, c.want)
	}
	refused(t, errOf(site.Alerts(t.Context(), client.AlertSearch{Component: "gerbox"})), "bad_request", "gearbox")

	counts := must.Get(site.CountAlerts(t.Context(), client.AlertSearch{Limit: 1203}))
	equal(t, "all", fmt.Sprint(counts.More, len(counts.Turbines), counts.Turbines[0].Turbine, counts.Turbines[0].Count, counts.Turbines[89].Count), "false 90 1 15 13")
	equal(t, "the first code", counts.Codes[0], api.CodeCount{Sensor: "turbine state", Code: catalog.StateFault, Word: "faulted", Count: 2})
	counts = must.Get(site.CountAlerts(t.Context(), client.AlertSearch{Limit: 600}))
	equal(t, "the latest", fmt.Sprint(counts.More, counts.Count, counts.Oldest), fmt.Sprint(true, 600, api.Time(heat[600].Time)))
}
