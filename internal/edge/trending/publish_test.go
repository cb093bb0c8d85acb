package trending

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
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
