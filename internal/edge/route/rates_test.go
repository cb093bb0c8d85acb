package route_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestHolesAreFoundByTheRateOfTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, g := edgetest.NewLedger(1, "a"), sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}
		declare := func(hz float64) {
			cat := catalog.Reference(1, 1)
			cat.Farms[0].Turbines[0].Hz = hz
			l.Import(cat)
		}
		declare(0.2)
		l.SetRule("read nacelle temp | alert if above 70")
		start := sample.Now()
		time.Sleep(time.Minute)
		declare(1)

		var readings []series.Reading
		for s := range sample.Time(120) {
			if s <= 60 && s%5 == 0 || s > 60 && s != 90 {
				readings = append(readings, series.Reading{Time: start + s*sample.Second, Mode: series.Timed})
			}
		}
		span := sample.Span{From: start - 1, To: start + 119*sample.Second}
		entry := log.Entry{
			Turbine: 1, Form: log.Field, Arrived: span.To, Span: span, Kinds: sample.KindsOf(g.Kind),
			Data: log.AppendSection(nil, g.Kind, series.AppendReadings(nil, readings)),
		}
		table := l.Table("a")
		holes := table.Rates(g).Read([]log.Entry{entry}, table.Shape(g), span, false).Holes
		if len(holes) != 1 || !slices.ContainsFunc(holes, func(h series.Hole) bool { return h.Span.Has(start + 90*sample.Second) }) {
			t.Errorf("only the sample at 90 s was lost, and the holes are %+v", holes)
		}
	})
}
