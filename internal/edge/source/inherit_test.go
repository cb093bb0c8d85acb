package source_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// importHeir imports a catalogue that has another id for the nacelle's sensor, and in which that may be in use.
func (f *farm) importHeir(unit string, isUsed bool) sample.KindID {
	cat := catalog.Reference(1, 1)
	cat.Kinds[nacelle.Kind].OnChange = f.Table("a").Shape(nacelle).OnChange
	cat = withHeir(cat, unit, isUsed)
	f.Import(cat)
	f.route(edges...)
	return cat.Kinds[len(cat.Kinds)-1].ID
}

func withHeir(old *catalog.Catalog, unit string, isUsed bool) *catalog.Catalog {
	cat := catalog.Reference(1, 1)
	cat.Kinds = slices.Clone(old.Kinds)
	heir := cat.Kinds[nacelle.Kind]
	heir.ID, heir.Component, heir.Unit = sample.KindID(len(cat.Kinds)), "tower", unit
	if cat.Kinds = append(cat.Kinds, heir); isUsed {
		cat.Models[0].Kinds = append(slices.DeleteFunc(cat.Models[0].Kinds, func(id sample.KindID) bool { return id == nacelle.Kind }), heir.ID)
	}
	return cat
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

func (f *farm) wantWhole(kind sample.KindID, from, to sample.Time) {
	f.t.Helper()
	_, seen := f.late()
	stretch, err := f.stages["a"].Fetch(f.t.Context(), sample.Group{Turbine: 1, Kind: kind}, f.span(from, to), false, seen)
	if err != nil || len(stretch.Holes) > 0 {
		f.t.Errorf("it has the holes %v: %v", stretch.Holes, err)
	}
}

// report logs one reading of a kind.
func (f *farm) report(kind sample.KindID, flags log.Flags, r series.Reading) {
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Flags: flags, Arrived: max(sample.Now(), r.Time), Kinds: sample.KindsOf(kind), Span: sample.Span{From: r.Time - 1, To: r.Time},
		Data: log.AppendSection(nil, kind, series.AppendReadings(nil, []series.Reading{r})),
	})
}

// live gives some kinds a sign of life for each second of a span, as soon as that has passed.
func (f *farm) live(from, to sample.Time, kinds ...sample.KindID) {
	for s := from + 1; s <= to; s++ {
		f.runUntil(s)
		for _, kind := range kinds {
			f.report(kind, 0, series.Reading{Time: f.at(s), Mode: series.Alive})
		}
	}
}

// followSteadyValue has a gateway report 7, and show signs of life up to 100 s.
func (f *farm) followSteadyValue() {
	f.reportOnChange()
	f.live(70, 75, nacelle.Kind)
	f.report(nacelle.Kind, log.Changes, series.Reading{Time: f.at(75), Mode: series.Follow})
	f.change(f.at(75), 7)
	f.live(75, 100, nacelle.Kind)
}

func TestAGatewayIsAliveAcrossAnImport(t *testing.T) {
	story(t, func(f *farm) {
		f.followSteadyValue()
		heir := f.importHeir("°C", true)
		f.live(100, 130, nacelle.Kind, heir)
		f.wantWhole(heir, 98, 103)
	})
}

func TestAnIDThatComesBackDuringAnOutageHasItsValue(t *testing.T) {
	for backlogFrom, isUnsure := range map[sample.Time]bool{150: false, 161: true} {
		story(t, func(f *farm) {
			f.followSteadyValue()
			heir := f.importHeir("°C", true)
			f.live(100, 150, heir)
			f.runUntil(160)
			f.importHeir("°C", false)
			f.runUntil(170)
			f.live(backlogFrom, 200, nacelle.Kind, heir)
			f.wantOf(nacelle.Kind, 165, 7)
			f.wantOf(nacelle.Kind, 190, 7)
			if caveats := f.fetch(f.span(189, 190)).Caveats; len(caveats) > 0 != isUnsure {
				t.Errorf("with a backlog from %d s, it has the caveats %v", backlogFrom, caveats)
			}
		})
	}
}

func TestAnIDThatComesBackAndChangesAtOnceHasItsValueUpToThat(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 7)
		f.runUntil(100)
		heir := f.importHeir("°C", true)
		f.runUntil(110)
		f.importHeir("°C", false)
		for _, kind := range []sample.KindID{heir, nacelle.Kind} {
			f.report(kind, log.Changes, series.Reading{Time: f.at(110) + second/2, Value: 8})
		}
		f.runUntil(160)
		f.wantWhole(nacelle.Kind, 108, 112)
		f.wantOf(nacelle.Kind, 150, 8)
	})
}

// Its taker hears of the import only after the heir has got the value of that time.
func TestANewIDGetsAChangeThatCameUnderTheOldOne(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 7)
		f.runUntil(100)
		heir := f.importHeir("°C", true)
		f.runUntil(102)
		f.change(f.at(102), 8)
		f.runUntil(160)
		f.wantOf(heir, 101, 7)
		f.wantOf(heir, 102, 8)
		f.wantOf(heir, 150, 8)
	})
}

func TestAStragglerOfAnUndoneImportIsNotHandedToAndFro(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 5, 0)
		heir := f.importHeir("°C", true)
		f.runUntil(60)
		f.report(heir, 0, series.Reading{Time: f.at(60), Value: 1})
		f.importHeir("°C", false)
		copies := func(s sample.Time) int {
			f.runUntil(s)
			return len(f.machines["a"].Keeper.Gather(f.t.Context(), log.Query{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(59, 60)}).Entries)
		}
		if first, later := copies(63), copies(66); first == 0 || later != first {
			t.Errorf("the farm has %d copies, and then %d", first, later)
		}
	})
}

// The first id's feed is still waiting for samples that have gone to the second. Only a read knows of those.
func TestAnIDThatComesBackPushesNothingOfItsPast(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 5, 0)
		f.importHeir("°C", true)
		f.streamField(5, 20, 0)
		time.Sleep(time.Second / 2)
		back := sample.Now()
		f.importHeir("°C", false)
		f.runUntil(30)
		f.mu.Lock()
		defer f.mu.Unlock()
		var pushed sample.Spans
		for i, p := range f.pushes {
			if f.groups[i] == nacelle {
				pushed = pushed.Add(p.Span)
			}
		}
		if pushed.Meets(sample.Span{From: back - 1, To: back}) || !pushed.Covers(f.span(21, 25)) {
			t.Errorf("its readers are told of %v, and it was back at %v", pushed, back)
		}
	})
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
		f.report(heir, log.Changes, series.Reading{Time: changed, Value: 8})
		f.runUntil(160)
		f.wantWhole(heir, 98, 102)
		f.wantOf(heir, 150, 8)
	})
}

// An edge that has yet to hear of the import reads by the old sheet, and logs the old id alone.
func TestANewIDHasWhatAnEdgeReadByTheOldSheetUnlessItsNodeIsAnother(t *testing.T) {
	for node, isServed := range map[string]bool{"i=1": true, "i=2": false} {
		story(t, func(f *farm) {
			old := catalog.Reference(1, 1)
			old.Kinds[nacelle.Kind].Nodes = []string{"i=1"}
			f.Import(old)
			f.runUntil(10)
			next := withHeir(old, "°C", true)
			heir := &next.Kinds[len(next.Kinds)-1]
			heir.Nodes = []string{node}
			f.Import(next)
			f.route(edges...)
			f.runUntil(11)
			f.report(nacelle.Kind, 0, series.Reading{Time: f.at(11), Value: 7, Catalog: uint32(old.Version)})
			f.runUntil(25)
			f.wantOf(heir.ID, 11, map[bool][]float64{true: {7}}[isServed]...)
		})
	}
}

// The taker has yet to hear of the import. One batch has a change, and the next says that there was none.
func TestANewIDHasTheBatchesOfASwitchThatCameUnderTheOldOne(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(10)
		heir := f.importHeir("°C", true)
		change := sample.Run{Kind: nacelle.Kind, Sensors: 1, Count: 1, Incarnation: 1, Start: f.at(11), Values: binary.LittleEndian.AppendUint32(nil, math.Float32bits(7))}
		for s, data := range [][]byte{change.Append(nil), nil} {
			span := f.span(10+sample.Time(s), 11+sample.Time(s))
			f.runUntil(11 + sample.Time(s))
			f.keep("c", log.Entry{Turbine: 1, Form: log.Batch, Arrived: span.To, Span: span, Kinds: sample.KindsOf(nacelle.Kind), Data: data})
		}
		f.runUntil(25)
		f.wantOf(heir, 11, 7)
		f.wantWhole(heir, 11, 12)
	})
}
