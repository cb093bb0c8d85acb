package alerts

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAGroupsAlertNamesOnlyItsOwnSensors(t *testing.T) {
	cat := must.Get(catalog.Import(nil, strings.NewReader("name,unit,hz,station\npower,kW,1,\nmast wind,m/s,1,met mast"), strings.NewReader("farm,turbine,station\n1,1,\n1,,met mast")))
	p := lang.Check("read all sensors | group by turbine | alert if silent for 10s", cat, nil).Plan
	for i, want := range []string{"power", "mast wind"} {
		a := api.Alert{Farm: 1}
		a.Turbine = cat.Farms[0].Turbines[i].ID
		if got := subjectOf(&a, p, cat); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAWithdrawnAlertsHeadlineHasNoValue(t *testing.T) {
	cat := catalog.Reference(1, 1)
	scope := &assemble.Scope{Catalog: cat, Alert: &records.Alert{}, Rule: &records.Rule{Plan: *lang.Check("read power | alert if above 95", cat, nil).Plan}}
	if got := Headline(&api.Alert{Farm: 1, Value: 99, Standing: api.Withdrawn}, scope); got != "Farm 1: power raised an alert that was withdrawn" {
		t.Error(got)
	}
}
