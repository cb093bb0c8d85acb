package export

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func TestTheSamplesOfARuleWithNoStepsMustGiveItsAlertsValue(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader(sensors), 1, 2))
	rule, run := snapshottest.Rule(t, cat, 1, "read oil temp | alert if above 5"), sent(cat, oil)[0]
	value := run.Value(run.RowsThrough(alertTime)-1, 0)
	alert := &records.Alert{Farm: 1, Rule: 1, Version: 1, Key: plan.Key{Turbine: 1, Kind: oil, Sensor: 1}, Severity: plan.Alert, Time: alertTime, Value: value}
	j := jobOf(assemble.NewScope(alert, rule, cat), func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
		return []records.Piece{snapshottest.Piece(place.Group, held, sent(cat, place.Kind)...)}, nil
	})
	j.Status.Picture.Provenance.RecomputedValue = new(api.Float(value))
	f := unpack(t, j, Options{Format: Parquet})
	if r := f.verify(t); len(r.Problems)+len(r.Notes) > 0 {
		t.Fatal(r)
	}
	f.forgeSamples("farm1.turbine1.kind1.sensor1", func(points []point) []point {
		for i := range points {
			points[i].Value = 4
		}
		return points
	})
	wantIn(t, f.verify(t).String(), "at its time these samples give 4", "FAILED")
	f.forge(func(m *Manifest) { m.Picture.Provenance.RecomputedValue = nil })
	wantIn(t, f.verify(t).String(), "at its time these samples give 4")
}
