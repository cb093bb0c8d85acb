package export

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestOnlyAFullExportHasNotesAndOtherFarms(t *testing.T) {
	j := scene(t)
	cat, p := j.Picture.Catalog, j.Status.Picture
	cat.Farms = append(cat.Farms, catalog.Farm{ID: 2, Name: "secret farm", Turbines: cat.Farms[0].Turbines})
	rival := catalog.Kind{ID: sample.KindID(len(cat.Kinds)), Name: "secret sensor", Component: "gearbox", Count: 1, Hz: 1, Tags: []string{"secret tag"}}
	cat.Kinds, p.Kinds = append(cat.Kinds, rival), append(p.Kinds, rival)
	cat.Models = append(cat.Models, catalog.Model{Name: "secret model", Kinds: append(slices.Clone(cat.Models[0].Kinds), rival.ID)})
	ack := api.Ack{Note: "secret note"}
	p.Review = &api.Review{Note: "secret review"}
	p.Alert.Review, p.Alert.Ack, p.Alert.Notes = p.Review, &ack, []api.Note{{Ack: ack}}
	whole := api.Manifest{Snapshot: &api.Snapshot{Members: []api.Alert{p.Alert}, Review: p.Review}}

	if r := unpack(t, j, Options{Format: CSV}).verify(t); len(r.Problems) > 0 {
		t.Error(r)
	}
	for _, j.Status = range []api.Manifest{j.Status, whole} {
		for _, j.Full = range []bool{false, true} {
			var all strings.Builder
			for _, file := range unpack(t, j, Options{Format: Parquet}) {
				all.Write(file.Data)
			}
			for _, secret := range []string{"secret farm", "secret model", "secret sensor", "secret tag", "secret note", "secret review"} {
				if has := strings.Contains(all.String(), secret); has != j.Full {
					t.Errorf("full %v: has %q: %v", j.Full, secret, has)
				}
			}
		}
	}
}

func TestARuleForSeveralFarmsIsNotDoubtedAndListsNoOthersTurbines(t *testing.T) {
	for selection, notes := range map[string]int{"except farm 1 turbine 2": 0, "only farms 1 and 2": 1} {
		j := scene(t)
		cat := j.Picture.Catalog
		cat.Farms = append(cat.Farms, catalog.Farm{ID: 2, Name: "other", Turbines: cat.Farms[0].Turbines})
		text := strings.Replace(j.Picture.Rule.Text, "|", "| "+selection+" |", 1)
		j.Picture.Rule, j.Status.Picture.Provenance.Rule.Text = snapshottest.Rule(t, cat, 1, text), text
		f := unpack(t, j, Options{Format: CSV})
		if r := f.verify(t); len(r.Problems) > 0 || len(r.Notes) != notes || strings.Contains(r.String(), "edited") {
			t.Errorf("%s: %s", selection, r)
		}
		var exported plan.Plan
		if err := records.Unmarshal(f.open().Plan, &exported); err != nil || exported.Turbines[2] != nil {
			t.Errorf("%s: the plan lists %v: %v", selection, exported.Turbines, err)
		}
	}
}
