package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestASteadyValueGoesToItsSensorsNewID(t *testing.T) {
	for unit, want := range map[string]int{"°C": 1, "°F": 0} {
		story(t, func(f *farm) {
			f.reportOnChange()
			f.runUntil(5)
			f.change(f.at(5), 7)
			f.runUntil(100)
			cat := catalog.Reference(1, 1)
			cat.Kinds[nacelle.Kind].OnChange = true
			heir := cat.Kinds[nacelle.Kind]
			heir.ID, heir.Component, heir.Unit = sample.KindID(len(cat.Kinds)), "tower", unit
			cat.Kinds = append(cat.Kinds, heir)
			cat.Models[0].Kinds = append(slices.DeleteFunc(cat.Models[0].Kinds, func(id sample.KindID) bool { return id == nacelle.Kind }), heir.ID)
			f.Import(cat)
			f.route(edges...)
			f.runUntil(160)
			for _, s := range []sample.Time{101, 150} {
				_, seen := f.late()
				stretch, err := f.stages["c"].Fetch(f.t.Context(), sample.Group{Turbine: 1, Kind: heir.ID}, f.span(s-1, s), false, seen)
				var points []sample.Point
				for run := range sample.Runs(stretch.Runs) {
					points = run.AppendPoints(points, 0)
				}
				if err != nil || len(points) != want || want > 0 && points[0].Value != 7 {
					f.t.Errorf("in %s, it reads %+v at %d s: %v", unit, points, s, err)
				}
			}
		})
	}
}
