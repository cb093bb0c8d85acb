package export

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestAnAlertOnTrendsIsSavedAndExportedWithItsCauses(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader(sensors), 1, 5))
	rule := snapshottest.Rule(t, cat, 1, "read oil temp | rolling max 2 h | compare with farm | warn if above 1")
	rows := func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
		for i := range 5 * int(to-from) {
			v := 60 + float32(i*i%17)/7
			stat := trend.Stat{Mean: v, Min: v - 1, Max: v + 1, Count: uint32(i % 7)}
			must.Do(visit(&trend.Row{Group: sample.Group{Turbine: 1 + i%5, Kind: kind}, Period: from + trend.Period(i/5), Stats: []trend.Stat{stat}}))
		}
		return nil
	}
	a := &records.Alert{Farm: 1, Key: plan.Key{Turbine: 1, Kind: oil, Sensor: 1}, Severity: plan.Warn, Time: alertTime}
	a.Value = must.Get(ontrends.Job{Condition: &rule.Plan.Condition, Catalog: cat, Farm: 1, Source: rows}.ValueAt(a.Key, a.Time))
	scope := assemble.NewScope(a, rule, cat)
	var pieces assemble.PieceFunc = func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
		return []records.Piece{snapshottest.Whole(cat, place, held)}, nil
	}
	for change, want := range map[float32]string{0: "[]", 100: "trends.csv gives the alert the value"} {
		var saved assemble.Derived
		must.Do(records.Unmarshal(records.Marshal(must.Get(assemble.DeriveOnTrends(scope, rows))), &saved))
		saved.Trends[0].Max[1] += change
		j := jobOf(scope, pieces)
		j.Picture, j.Status.Picture.Provenance.RecomputedValue = assemble.Open(scope, pieces, assemble.Findings{Derived: &saved}), new(api.Float(a.Value))
		r := must.Get(unpack(t, j, Options{Format: Excel, DecimalComma: true}).open().Verify(t.Context()))
		if !strings.Contains(fmt.Sprint(r.Problems), want) || strings.Contains(fmt.Sprint(r.Notes), "NOT") {
			t.Errorf("with a maximum changed by %v: %v, %v", change, r.Problems, r.Notes)
		}
	}
}
