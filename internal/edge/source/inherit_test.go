package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// importHeir imports a catalogue that has another id for the nacelle's sensor, and in which that may be in use.
func (f *farm) importHeir(unit string, isUsed bool) sample.KindID {
	cat := catalog.Reference(1, 1)
	cat.Kinds[nacelle.Kind].OnChange = f.Table("a").Shape(nacelle).OnChange
	heir := cat.Kinds[nacelle.Kind]
	heir.ID, heir.Component, heir.Unit = sample.KindID(len(cat.Kinds)), "tower", unit
	if cat.Kinds = append(cat.Kinds, heir); isUsed {
		cat.Models[0].Kinds = append(slices.DeleteFunc(cat.Models[0].Kinds, func(id sample.KindID) bool { return id == nacelle.Kind }), heir.ID)
	}
	f.Import(cat)
	f.route(edges...)
	return heir.ID
}

// wantOf checks the values that are restated of a kind in some second.
func (f *farm) wantOf(kind sample.KindID, s sample.Time, want ...float64) {
	f.t.Helper()
	_, seen := f.late()
	stretch, err := f.stages["a"].Fetch(f.t.Context(), sample.Group{Turbine: 1, Kind: kind}, f.span(s-1, s), false, seen)
	var got []float64
	for run := range sample.Runs(stretch.Runs) {
		for _, p := range run.AppendPoints(nil, 0) {
			got = append(got, p.Value)
		}
	}
	if err != nil || !slices.Equal(got, want) {
		f.t.Errorf("at %d s it reads %v, want %v: %v", s, got, want, err)
	}
}

func TestASteadyValueGoesToItsSensorsNewIDAndBack(t *testing.T) {
	for unit, want := range map[string][]float64{"°C": {7}, "°F": nil} {
		story(t, func(f *farm) {
			f.reportOnChange()
			f.runUntil(5)
			f.change(f.at(5), 7)
			f.runUntil(100)
			heir := f.importHeir(unit, true)
			f.runUntil(160)
			f.wantOf(heir, 101, want...)
			f.wantOf(heir, 150, want...)
			f.importHeir(unit, false)
			f.runUntil(220)
			f.wantOf(nacelle.Kind, 162, want...)
			f.wantOf(nacelle.Kind, 210, want...)
		})
	}
}

func TestAnInheritedValueEndsWithTheEdgeThatHasItsConnection(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.birth("c", 7)
		f.runUntil(100)
		heir := f.importHeir("°C", true)
		f.runUntil(130)
		f.machines["c"].Stop()
		f.Evict("c")
		f.route("a", "b")
		f.runUntil(160)
		f.wantOf(heir, 120, 7)
		f.wantOf(heir, 140)
	})
}

// The taker has yet to hear of the import, and logs the old id alone.
func TestANewIDHasItsSensorsPastAndItsStragglers(t *testing.T) {
	for name, stream := range map[string]func(f *farm, from, to sample.Time){
		"batch": (*farm).stream,
		"field": func(f *farm, from, to sample.Time) { f.streamField(from, to, 0) },
	} {
		story(t, func(f *farm) {
			stream(f, 0, 10)
			heir := f.importHeir("°C", true)
			stream(f, 10, 13)
			f.runUntil(25)
			_, seen := f.late()
			stretch, err := f.stages["a"].Fetch(f.t.Context(), sample.Group{Turbine: 1, Kind: heir}, f.span(1, 13), false, seen)
			if err != nil || len(stretch.Holes) > 0 {
				t.Errorf("%s: it has the holes %v: %v", name, stretch.Holes, err)
			}
			f.wantSamples(stretch.Runs, f.span(1, 13))
		})
	}
}

func TestAnHeirThatChangesAtOnceHasItsValueUpToThat(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 7)
		f.runUntil(100)
		heir, changed := f.importHeir("°C", true), f.at(100)+second/2
		f.keep("c", log.Entry{
			Turbine: 1, Form: log.Field, Flags: log.Changes, Arrived: changed, Kinds: sample.KindsOf(heir), Span: sample.Span{From: changed - 1, To: changed},
			Data: log.AppendSection(nil, heir, series.AppendReadings(nil, []series.Reading{{Time: changed, Value: 8}})),
		})
		f.runUntil(160)
		_, seen := f.late()
		stretch, err := f.stages["a"].Fetch(f.t.Context(), sample.Group{Turbine: 1, Kind: heir}, f.span(98, 102), false, seen)
		if err != nil || len(stretch.Holes) > 0 {
			t.Errorf("it has the holes %v: %v", stretch.Holes, err)
		}
		f.wantOf(heir, 150, 8)
	})
}
