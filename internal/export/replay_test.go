package export

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/replay"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// Turbines 1 and 3 are V90s, 2 and 4 V112s, and 5 a V150. The export has the oil temp of the first four, and more of turbine 1.
func TestARuleMeansInAnExportWhatItDoesOnTheFarm(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader(sensors), 1, 5))
	kinds := cat.Models[0].Kinds
	cat.Models = []catalog.Model{{Name: "V90", Kinds: kinds}, {Name: "V112", Kinds: kinds}, {Name: "V150", Kinds: kinds}}
	for i, model := range []int{0, 1, 0, 1, 2} {
		cat.Farms[0].Turbines[i].Model = model
	}
	saving := snapshottest.Rule(t, cat, 1, "read oil temp | alert if above 95 | snapshot everything from whole farm")
	scope := assemble.NewScope(&records.Alert{Farm: 1, Key: plan.Key{Turbine: 1, Kind: oil, Sensor: 1}, Severity: plan.Alert, Time: alertTime}, saving, cat)
	j := jobOf(scope, func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
		return []records.Piece{snapshottest.Whole(cat, place, held)}, nil
	})
	var exported []assemble.StreamID
	for _, id := range j.Streams {
		if id.Key.Kind == oil && id.Key.Turbine < 5 || id.Key.Kind == bearing && id.Key.Turbine == 1 {
			exported = append(exported, id)
		}
	}
	j.Streams = exported
	e := unpack(t, j, Options{Format: CSV}).open()

	for steps, want := range map[string]string{
		"only model V90":                 "13",
		"only model V112":                "24",
		"except model V90":               "24",
		"only model V150":                "",
		"except model V150":              "1234",
		"only turbines 2, 5":             "2",
		"except turbines 2, 5":           "134",
		"only turbine 2 | snapshot door": "2",
	} {
		where, snapshot, _ := strings.Cut(steps, " | ")
		rule := strings.TrimSuffix("read oil temp | "+where+" | alert if above -1000 | "+snapshot, " | ")
		var out, notes strings.Builder
		job := replay.Job{Rules: replay.File{Reader: strings.NewReader(rule)}, Fleet: must.Get(e.Catalog()), Out: &out, Notes: &notes}
		job.Source = must.Get(e.Source(job.Fleet, &notes))
		if err := job.Run(t.Context()); err != nil {
			t.Fatal(err, notes.String())
		}
		got := ""
		for _, turbine := range strings.Split("12345", "") {
			if strings.Contains(out.String(), "turbine "+turbine+" oil temp is") {
				got += turbine
			}
		}
		if got != want {
			t.Errorf("%q alerts on turbines %q, want %q", rule, got, want)
		}
	}

	for _, rule := range []string{"group by farm | count above -1000 | alert if below 5", "alert if silent for 5s"} {
		var out, notes strings.Builder
		job := replay.Job{Rules: replay.File{Reader: strings.NewReader("read oil temp | " + rule)}, Fleet: must.Get(e.Catalog()), Out: &out, Notes: &notes}
		job.Source = must.Get(e.Source(job.Fleet, &notes))
		must.Do(job.Run(t.Context()))
		if all := notes.String() + out.String(); !strings.Contains(all, "0 alerts") || !strings.Contains(all, "(oil temp) on 1 turbine (5)") {
			t.Errorf("with turbine 5 not exported, %q gives: %s", rule, all)
		}
	}
}
