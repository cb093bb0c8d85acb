package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Its gateway is alive throughout, and the farm would have refused a change meanwhile.
func TestASwitchThatWasRetiredIsUnknownUntilItNextReports(t *testing.T) {
	story(t, func(f *farm) {
		setCount := func(count int) {
			cat := catalog.Reference(1, 1)
			cat.Kinds[nacelle.Kind].OnChange, cat.Kinds[nacelle.Kind].Count = true, count
			cat.NoteChanges(f.Table("a").Catalog)
			f.Import(cat)
			f.route(edges...)
		}
		want := func(s sample.Time, hasHole bool, sensors ...int) {
			f.t.Helper()
			_, seen := f.late()
			stretch, err := f.stages["a"].Fetch(f.t.Context(), nacelle, f.span(s-1, s), false, seen)
			var got []int
			for run := range sample.Runs(stretch.Runs) {
				for i := range run.Sensors {
					got = append(got, run.First+i)
				}
			}
			if err != nil || !slices.Equal(got, sensors) || hasHole != (len(stretch.Holes) > 0) {
				f.t.Errorf("at %d s it has the sensors %v, and the holes %v: %v", s, got, stretch.Holes, err)
			}
		}
		setCount(2)
		f.live(0, 5, nacelle.Kind)
		for sensor := range uint16(2) {
			f.report(nacelle.Kind, log.Changes, series.Reading{Time: f.at(5), Sensor: sensor, Value: 7})
		}
		f.live(5, 10, nacelle.Kind)
		setCount(1)
		f.live(10, 15, nacelle.Kind)
		setCount(2)
		f.live(15, 20, nacelle.Kind)
		f.report(nacelle.Kind, log.Changes, series.Reading{Time: f.at(20), Sensor: 1, Value: 8})
		f.live(20, 50, nacelle.Kind)
		want(9, false, 0, 1)
		want(13, false, 0)
		want(18, true, 0)
		want(25, false, 0, 1)
	})
}
