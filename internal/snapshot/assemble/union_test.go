package assemble_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASnapshotAcrossAnImportHasEachAlertsOwnStreams(t *testing.T) {
	const head = "name,unit,hz,tags\n"
	before := must.Get(catalog.Import(nil, strings.NewReader(head+"power,kW,10,P\n"), strings.NewReader("farm,turbine\n1,1\n1,2\n")))
	after := must.Get(catalog.Import(before, strings.NewReader(head+"power,W,10,P\n"), strings.NewReader("farm,turbine\n1,2\n1,3\n")))
	var scopes []*assemble.Scope
	var want []assemble.Place
	for _, cat := range []*catalog.Catalog{before, after} {
		rule := &records.Rule{Plan: *lang.Check("read power | alert if below 5 kW | snapshot power from whole farm", cat, nil).Plan}
		alert := &records.Alert{Farm: 1, Key: plan.Key{Turbine: 2, Kind: cat.InUse()[0], Sensor: 1}, Time: 1e12}
		scopes = append(scopes, assemble.NewScope(alert, rule, cat))
		want = append(want, placesOf(scopes[len(scopes)-1])...)
	}
	union := assemble.Union(scopes)
	if got := placesOf(union); !slices.Equal(got, want) || union.Catalog.ValidateJoined() != nil {
		t.Errorf("it has %v, want %v; its catalogue: %v", got, want, union.Catalog.ValidateJoined())
	}
	for _, place := range want {
		if !union.Catalog.Has(union.Catalog.Farm(1).Turbine(place.Turbine), place.Kind) {
			t.Errorf("its catalogue lacks %v", place)
		}
	}
}

func placesOf(s *assemble.Scope) (places []assemble.Place) {
	for _, g := range s.Groups() {
		places = append(places, g.Place)
	}
	return places
}
