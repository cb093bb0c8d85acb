package store

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestAnImportIsCorrectedAndRemovedAfterItsSensorHasMoved(t *testing.T) {
	s, cat := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default()})), catalog.Reference(1, 1)
	day := trend.PeriodOf(sample.Now()).Floor(trend.Day) - trend.Day
	moveTo := func(model string) {
		const sheet = "name,unit,hz,models\noil heat,°C,10,A\noil heat,°C,10,B"
		cat = must.Get(catalog.Import(cat, strings.NewReader(sheet), strings.NewReader("farm,turbine,model\n1,1,"+model+"\n1,2,A\n1,3,B")))
	}
	put := func(p trend.Period, mean *float32, change func(*trend.Value)) (measured int) {
		v := must.Get(trend.NewImporter(cat).Value(&api.TrendRow{Time: api.Time(p.Start()), Farm: 1, Turbine: 1, Sensor: "oil heat", Mean: mean}))
		if change != nil {
			change(&v)
		}
		rows, measured, err := s.WithImported(t.Context(), 1, []trend.Value{v})
		must.Do(errors.Join(err, s.Put(t.Context(), 1, trend.Chunks(rows))))
		return measured
	}
	want := func(when string, means ...float32) {
		for _, step := range []trend.Period{1, trend.Hour, trend.Day} {
			var got []float32
			must.Do(Follow(t.Context(), s.Read, cat, Query{Farm: 1, Kind: cat.Models[cat.Farm(1).Turbine(1).Model].Kinds[0], From: day, To: day + trend.Day, Step: step}, func(r *trend.Row) error {
				if !r.IsEmpty() {
					got = append(got, r.Stat(0).Mean)
				}
				return nil
			}))
			if !slices.Equal(got, means) {
				t.Errorf("%s, steps of %d give %v", when, step, got)
			}
		}
	}
	moveTo("A")
	put(day, new(float32(600)), nil)
	moveTo("B")
	put(day, new(float32(60)), func(v *trend.Value) { v.Former = nil })
	want("after a correction by release 0.4.0", 60)
	put(day, nil, nil)
	want("after its removal")
	put(day, new(float32(50)), func(v *trend.Value) { v.Group.Kind, v.Former, v.Imported = v.Former[0].Kind, nil, false })
	if put(day, new(float32(70)), nil) != 1 {
		t.Error("a value that was measured under the earlier id is not counted")
	}
	want("after an import over a measured value", 50)
}
