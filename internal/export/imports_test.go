package export

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/fair"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/replay"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// straddling exports a snapshot that has an alert of turbine 2 under each of some catalogues.
func straddling(t *testing.T, format string, catalogues ...*catalog.Catalog) files {
	var scopes []*assemble.Scope
	status := &api.Snapshot{ID: "s", Farm: 1, State: api.Complete}
	for i, cat := range catalogues {
		rule := snapshottest.Rule(t, cat, 1, "read power | alert if above 5 | snapshot everything from whole farm")
		alert := &records.Alert{Farm: 1, Rule: 1, Key: plan.Key{Turbine: 2, Sensor: 1}, Time: alertTime + sample.Time(i)*sample.Second}
		scopes = append(scopes, assemble.NewScope(alert, rule, cat))
		status.Members = append(status.Members, api.Alert{Farm: 1, State: api.Complete, Time: api.Time(alert.Time)})
	}
	union := assemble.Union(scopes)
	for _, part := range union.Parts {
		raw := api.Part{Farm: 1, Turbines: part.Turbines, Span: publicSpan(part.Span)}
		for _, kind := range part.Kinds {
			raw.Kinds = append(raw.Kinds, int(kind))
		}
		status.Raw = append(status.Raw, raw)
	}
	pic := must.Get(assemble.Assemble(union, assemble.PieceFunc(func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
		return []records.Piece{snapshottest.Whole(union.Catalog, place, held)}, nil
	}), nil))
	j := &Job{Status: api.Manifest{Format: 1, Snapshot: status}, Picture: pic, Cores: fair.Alone(2)}
	for _, s := range pic.Streams() {
		j.Streams = append(j.Streams, s.StreamID)
	}
	return unpack(t, j, Options{Format: format})
}

func TestAnExportAcrossAnImportVerifiesAndReplaysEachSensorOnce(t *testing.T) {
	const head = "name,count,unit,hz,tags,models\npower,1,kW,10,,A;B;C\n"
	const split = head + "bearing temp,3,°C,10,X;Y;Z,A\nbearing temp,2,°C,10,X;Y,B\nbearing temp,2,°C,10,,C\n"
	const long = "the oil temp in the sump of gearbox"
	for name, versions := range map[string][][2]string{
		"a model put right":     {{split, "A"}, {split, "B"}},
		"and again":             {{split, "C"}, {split, "A"}, {split, "B"}},
		"a row split by model":  {{head + "bearing temp,3,°C,10,X;Y;Z,A;B;C\n", "B"}, {split, "B"}},
		"a long name, new unit": {{split + long + ",1,°C,10,,A;B;C\n", "B"}, {split + long + ",1,K,10,,A;B;C\n", "B"}},
	} {
		t.Run(name, func(t *testing.T) {
			var all []*catalog.Catalog
			var cat *catalog.Catalog
			for _, v := range versions {
				layout := "farm,turbine,model,power curve\n1,1,A,\n1,2," + v[1] + ",\n1,3,B,3=0;12=2000\n1,4,C,\n"
				cat = must.Get(catalog.Import(cat, strings.NewReader(v[0]), strings.NewReader(layout)))
				all = append(all, cat)
			}
			for _, format := range []string{CSV, Parquet, COMTRADE} {
				if report := straddling(t, format, all...).verify(t); len(report.Problems) > 0 {
					t.Fatalf("as %s: %v", format, report.Problems)
				}
			}
			e := straddling(t, CSV, all...).open()
			fleet := must.Get(e.Fleet())
			if model := fleet.Models[fleet.Farm(1).Turbine(2).Model]; model.Name != "B" || model.PowerCurve == nil {
				t.Errorf("turbine 2 is of the model %+v", model)
			}
			for rule, want := range map[string]string{
				"read bearing temp 1 | alert if above -1000":                "4 alerts",
				"read bearing temp 2 | only model B | alert if above -1000": "2 alerts",
			} {
				var out, notes strings.Builder
				job := replay.Job{Rules: replay.File{Reader: strings.NewReader(rule)}, Fleet: fleet, Source: must.Get(e.Source(fleet, &notes)), Out: &out, Notes: &notes}
				if err := job.Run(t.Context()); err != nil {
					t.Fatal(err, notes.String())
				}
				wantIn(t, out.String(), want)
			}
		})
	}
}
