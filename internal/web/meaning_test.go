package web_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

const gearboxSheet = "name,component,count,unit,hz,aliases\ngearbox bearing temp,gearbox,2,°C,10,\ngearbox oil temp,gearbox,1,°C,10,\npower,grid,1,kW,10,\n"

func importSensors(t *testing.T, site *webtest.Site, sheet string) (api.CatalogChange, error) {
	return site.ImportCatalog(t.Context(), api.CatalogImport{Sensors: []byte(sheet), Layout: []byte("farm,turbine\n1,1\n1,2\n")})
}

func TestAnImportChangesNoRulesMeaningUnsaid(t *testing.T) {
	inFahrenheit := strings.ReplaceAll(gearboxSheet, "°C", "°F")
	inWatts := strings.ReplaceAll(gearboxSheet, "kW", "W")
	withNamesake := gearboxSheet + "gearbox temp,gearbox,1,°C,10,\n"
	for _, c := range []struct{ rule, sheet, refusal, note string }{
		{rule: "read gearbox temps | alert if above 95", sheet: inFahrenheit, refusal: "95°F"},
		{rule: "read gearbox temps | only while power above 100 | alert if above 95", sheet: inWatts, refusal: "100 W"},
		{rule: "read gearbox temps | group by turbine | take count above 95 | alert if above 1", sheet: inFahrenheit, refusal: "95°F"},
		{rule: "read gearbox temps | alert if above 95", sheet: withNamesake, refusal: "no longer find gearbox bearing temp 1, gearbox bearing temp 2, gearbox oil temp"},
		{rule: "read power | alert if below 5 | snapshot gearbox temps from whole farm", sheet: withNamesake, refusal: "no longer find"},
		{rule: "read gearbox temps | alert if above 95°C", sheet: inFahrenheit, note: "have a new id"},
		{rule: "read gearbox temps | alert if silent for 10s", sheet: inFahrenheit, note: "have a new id"},
		{rule: "read gearbox temps | alert if above 95", sheet: gearboxSheet + "gearbox sump temp,gearbox,1,°C,10,\n", note: "from now on it reads gearbox sump temp"},
		{rule: "read gearbox temps | alert if above 95", sheet: strings.Replace(gearboxSheet, "gearbox oil temp,gearbox,1,°C,10,", "sump T,gearbox,1,°C,10,gearbox oil temp", 1)},
		{rule: "read gearbox temps | alert if above 95", sheet: inWatts},
	} {
		_, site := headquarters(t)
		must.Get(importSensors(t, site, gearboxSheet))
		must.Get(site.AddRule(t.Context(), api.RuleRequest{Name: "mine", Text: c.rule, Confirm: true}))
		before := must.Get(site.Catalog(t.Context())).Version
		change, err := importSensors(t, site, c.sheet)
		if c.refusal != "" {
			problem := refused(t, err, api.CodeConflict, "would break 1 rule").Problems[0]
			equal(t, problem, strings.HasPrefix(problem, `rule 1 "mine": `) && strings.Contains(problem, c.refusal), true)
			equal(t, "the catalogue after a refusal", must.Get(site.Catalog(t.Context())).Version, before)
			continue
		}
		equal(t, c.rule, err, nil)
		_, said, _ := strings.Cut(strings.Join(change.Notes, "\n"), `rule 1 "mine": `)
		equal(t, c.rule+": "+said, strings.Contains(said, c.note) && (said == "") == (c.note == ""), true)
	}
}

func TestMoreOfASnapshotHasTheSensorsOfItsOwnTime(t *testing.T) {
	_, site := headquarters(t)
	must.Get(importSensors(t, site, gearboxSheet))
	first := must.Get(site.TakeSnapshot(t.Context(), api.SnapshotRequest{Farm: 1, Turbines: []int{1}, Sensors: "power, gearbox oil temp", AgoSeconds: 600})).Alert
	must.Get(importSensors(t, site, strings.ReplaceAll(gearboxSheet, "kW", "W")))
	more := must.Get(site.TakeSnapshot(t.Context(), api.SnapshotRequest{MoreOf: first.Snapshot, BeforeSeconds: new(120.0)}))
	equal(t, more.ReadBack, strings.Contains(more.ReadBack, "2 sensors"), true)
}

func TestAnUndoMovesNoLimitToAnotherUnit(t *testing.T) {
	_, site := headquarters(t)
	ctx := t.Context()
	must.Get(importSensors(t, site, gearboxSheet))
	rule := must.Get(site.AddRule(ctx, api.RuleRequest{Text: "read gearbox temps | alert if above 95", Confirm: true}))
	must.Get(site.ChangeRule(ctx, rule.ID, api.RuleRequest{Text: "read gearbox temps | alert if above 96°C", Confirm: true}))
	must.Get(importSensors(t, site, strings.ReplaceAll(gearboxSheet, "°C", "°F")))
	refused(t, errOf(site.UndoRule(ctx, rule.ID)), api.CodeConflict, "95°F")
}
