package trending

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

// makerWith returns one whose store has a row of testPeriod.
func makerWith(t *testing.T, version uint64, stats ...trend.Stat) *Maker {
	m := &Maker{Options: Options{Self: "a"}, pages: map[pageID]*page{}, Store: must.Get(store.Open(store.Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default()}))}
	must.Do(m.Store.Put(t.Context(), 0, trend.Chunks([]trend.Row{{Group: sample.Group{Turbine: 1, Kind: 1}, Period: testPeriod, Version: version, Stats: stats}})))
	return m
}

func TestAMeasuredValueTakesThePlaceOfAnImportedOne(t *testing.T) {
	imported := trend.Stat{Mean: 60, Count: 6000, Imported: true}
	m, measured := makerWith(t, 1, imported, imported), testTally(1, 2)
	measured.byMinute[0] = make([]trend.Sum, 2)
	measured.byMinute[0][0].AddOnLine(130)
	row, _, err := m.revise(t.Context(), measured)
	if want := []trend.Stat{{Mean: 130, Min: 130, Max: 130, Count: 1}, imported}; err != nil || !slices.Equal(row.Stats, want) {
		t.Errorf("the row has %+v: %v", row.Stats, err)
	}
}

func TestACopiedEntryIsAnsweredForUntilItHasARow(t *testing.T) {
	m := makerWith(t, uint64(testPeriod.End()/sample.Millisecond), trend.Stat{Count: 1})
	m.Samples = must.Get(log.Open(log.Options{FS: vfs.NewMem(), Dir: "/log"}))
	for _, period := range []trend.Period{testPeriod, testPeriod + 1} {
		e := entryAt(rand.New(rand.NewPCG(1, 1)), []*tally{testTally(1, 1)}, log.Batch, period.Start()+5*sample.Minute, 0)
		e.Copied = true
		must.Get(m.Samples.Append(e))
	}
	m.enterNew(t.Context(), &route.Table{Catalog: catalog.Reference(1, 1)})
	if open := m.pageIDs(); !slices.Equal(open, []pageID{{1, testPeriod + 1}}) {
		t.Errorf("it has accounts for %v", open)
	}
}

func TestLateSamplesAreAddedToARowWhoseOwnTheLogHasDropped(t *testing.T) {
	made, rng := testPeriod.End(), rand.New(rand.NewPCG(1, 1))
	m, again, late := makerWith(t, uint64(made/sample.Millisecond), trend.Stat{Mean: 500, Min: 500, Max: 500, Count: 30}), testTally(1, 1), testTally(1, 1)
	again.rest = &rest{tally: testTally(1, 1), came: sample.Span{From: made, To: made + 2*sample.Hour}}
	span := spanOf(testPeriod, 0)
	// The row has 20 samples that are dropped, and 10 that are not. Most come again, with 10 more.
	found := log.Found{Lost: []log.Loss{{Kinds: sample.KindsOf(1), Span: sample.Span{From: span.From, To: span.From + 20*beat}}}}
	for i := sample.Time(1); i <= 40; i++ {
		e := entryAt(rng, []*tally{again}, log.Batch, span.From+i*beat, 0)
		if 20 < i && i <= 30 {
			found.Entries = append(found.Entries, e)
		}
		if e.ID.Taker, e.Arrived = 2, made+sample.Hour; i > 15 {
			found.Entries = append(found.Entries, e)
		}
	}
	advance([]*tally{late}, span.To, slices.Clone(found.Entries[len(found.Entries)-10:]))
	again.rest.take(span, &found)
	advance([]*tally{again}, span.To, found.Entries)
	row, _, err := m.revise(t.Context(), again)
	got, part := row.Stat(0), late.row().Stats[0]
	if err != nil || got.Count != 40 || got.Max != 500 || got.Min != part.Min || math.Abs(float64(got.Mean-375-part.Mean/4)) > 1e-3 {
		t.Errorf("with %+v, the row has %+v: %v", part, got, err)
	}
}

func TestAVoidShrinksNoRowWhoseSamplesTheLogHasDropped(t *testing.T) {
	span, kinds := spanOf(testPeriod, 0), sample.KindsOf(1)
	for want, lost := range map[int][]log.Loss{0: nil, 30: {{Kinds: kinds, Span: span, Reason: records.HoldFull}}} {
		m, again := makerWith(t, 1, trend.Stat{Mean: 5, Count: 30}), testTally(1, 1)
		again.rest = &rest{tally: testTally(1, 1), came: sample.Span{From: span.To, To: span.To + sample.Hour}}
		came := again.rest.came
		void := log.Entry{Turbine: 1, Form: log.Field, Flags: log.Void, Arrived: came.To, Span: span.Hull(came), Kinds: kinds}
		void.Data = log.AppendSection(nil, 1, series.AppendReadings(nil, []series.Reading{{Offset: came.From, Gateway: 1, Mode: series.Refuted}}))
		found := log.Found{Entries: []log.Entry{void}, Lost: lost}
		again.rest.take(span, &found)
		advance([]*tally{again}, span.To, found.Entries)
		if row, _, err := m.revise(t.Context(), again); err != nil || int(row.Stat(0).Count) != want {
			t.Errorf("with the losses %v, the row has %+v: %v", lost, row.Stats, err)
		}
	}
}

func TestSamplesThatAreKeptUnderTwoIDsCountUnderOne(t *testing.T) {
	for _, form := range []log.Form{log.Batch, log.Field} {
		old, heir, rng := testTally(1, 1), testTally(4, 2), rand.New(rand.NewPCG(1, 1))
		heir.elders = []elder{{old.shape, []int{0, -1}}}
		var entries []log.Entry
		for i, under := range [][]*tally{{old}, {old, heir}, {old, heir}, {heir}} {
			e := entryAt(rng, under, form, testPeriod.Start()+sample.Time(i+1)*beat, 0)
			entries = append(entries, e.Only(query([]*tally{heir}, 0).Kinds), e.Only(sample.KindsOf(4)))
		}
		advance([]*tally{old, heir}, spanOf(testPeriod, 0).To, entries)
		if a, b, added := old.row().Stats[0].Count, heir.row().Stats[0].Count, heir.row().Stats[1].Count; a != 3 || b != 1 || added != 3 {
			t.Errorf("in form %d, 4 samples count as %d and %d, and 3 of an added sensor as %d", form, a, b, added)
		}
	}
}

func TestAHeldBacklogFromBeforeItsSensorsImportCounts(t *testing.T) {
	const added = 2
	cat := catalog.Reference(1, 1)
	farm := &state.State{Farm: 1, Config: &records.Config{Catalog: cat}}
	farm.Imports = []state.Import{{At: testPeriod.End() + sample.Minute, Turbines: map[int]state.Fitting{1: {Kinds: sample.KindsOf(cat.Models[0].Kinds...).Minus(sample.KindsOf(added))}}}}
	m := &Maker{Options: Options{Read: func(f func(*state.State)) { f(farm) }}}
	m.Fetch = func(_ context.Context, _ sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
		return series.Stretch{Span: span, Runs: heldStretch(1).Runs}, nil
	}
	held := testTally(added, 1)
	if err := m.sumHeld(t.Context(), held, 0); err != nil || held.row().Stats[0].Count != 600 {
		t.Errorf("it has %+v: %v", held.row().Stats[0], err)
	}
}

func TestAHeldValueCountsUnderTheIDOfItsTime(t *testing.T) {
	cat, moved := catalog.Reference(1, 1), testPeriod.Start()+4*sample.Minute
	const heir = 2
	old, fitted := sample.KindID(len(cat.Kinds)), sample.KindsOf(cat.Models[0].Kinds...)
	cat.Kinds = append(cat.Kinds, cat.Kinds[heir])
	farm := &state.State{Farm: 1, Config: &records.Config{Catalog: cat}}
	farm.Imports = []state.Import{{At: moved, Turbines: map[int]state.Fitting{1: {Kinds: fitted.Minus(sample.KindsOf(heir)).Or(sample.KindsOf(old))}}}}
	m := &Maker{Options: Options{Read: func(f func(*state.State)) { f(farm) }}}
	m.Fetch = func(_ context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
		count := int(span.Len() / sample.Second)
		run := sample.Run{Kind: g.Kind, Sensors: 1, Count: count, Start: span.From + sample.Second, Step: sample.Second, Values: make([]byte, 4*count)}
		return series.Stretch{Span: span, Runs: run.Append(nil)}, nil
	}
	for kind, want := range map[sample.KindID]int{old: 240, heir: 360} {
		held := testTally(kind, 1)
		if err := m.sumHeld(t.Context(), held, 0); err != nil || int(held.row().Stats[0].Count) != want {
			t.Errorf("id %d has %+v, want %d s: %v", kind, held.row().Stats[0], want, err)
		}
	}
}

func TestAPeriodicIDCedesItsTimeToOneThatReportsOnChange(t *testing.T) {
	cat, old, rng := catalog.Reference(1, 1), testTally(1, 1), rand.New(rand.NewPCG(1, 1))
	imported := state.Import{At: testPeriod.Start() + 3*beat, Turbines: map[int]state.Fitting{1: {Kinds: sample.KindsOf(cat.Models[0].Kinds...)}}}
	heir := cat.Kinds[old.kind]
	heir.ID, heir.OnChange = sample.KindID(len(cat.Kinds)), true
	cat.Kinds, cat.Models[0].Kinds = append(cat.Kinds, heir), []sample.KindID{heir.ID}
	var entries []log.Entry
	for i := range sample.Time(5) {
		entries = append(entries, entryAt(rng, []*tally{old}, log.Field, testPeriod.Start()+(i+1)*beat, 0))
	}
	old.cede(&route.Table{Farm: 1, Catalog: cat, Imports: []state.Import{imported}})
	if advance([]*tally{old}, spanOf(testPeriod, 0).To, entries); old.row().Stats[0].Count != 3 {
		t.Errorf("it has %+v, and three samples came before the import", old.row().Stats[0])
	}
}

func TestAVoidShrinksNoRowWhoseSamplesADiskImageLacks(t *testing.T) {
	for want, putBack := range map[int]sample.Span{0: {}, 30: spanOf(testPeriod, 3)} {
		m := makerWith(t, 1, trend.Stat{Mean: 5, Count: 30})
		m.Read = func(f func(*state.State)) { f(&state.State{PutBack: putBack}) }
		_, again := m.resume(t.Context(), &route.Table{Farm: 1, Catalog: catalog.Reference(1, 1)}, testTally(1, 1).rowID, allMinutes)
		again.mayShrink = true
		if row, _, err := m.revise(t.Context(), again); err != nil || int(row.Stat(0).Count) != want {
			t.Errorf("put back over %v, the row has %+v: %v", putBack, row.Stats, err)
		}
	}
}
