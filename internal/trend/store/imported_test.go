package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestAnImportedValueStaysBesideAFarmsRowUntilItIsRemoved(t *testing.T) {
	g, p := sample.Group{Turbine: 1}, trend.PeriodOf(sample.Now())-1
	measured, imported := trend.Stat{Count: 5, Mean: 1}, trend.Stat{Count: 600, Mean: 2, Imported: true}
	farms := trend.Row{Group: g, Period: p, Version: 1000, Stats: []trend.Stat{measured}}
	files := trend.Row{Group: g, Period: p, Version: 1, Stats: []trend.Stat{imported, imported}}
	for _, rows := range [][]trend.Row{{files, farms}, {farms, files}} {
		s := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default(), Clash: func(sample.Group, trend.Period) {}}))
		put := func(rows ...trend.Row) trend.Row {
			for _, row := range rows {
				must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))
			}
			return must.Get(s.Row(t.Context(), 1, g, p))
		}
		both := put(rows...)
		if both.Stat(0) != measured || both.Stat(1) != imported {
			t.Fatalf("of %+v it has %+v", rows, both)
		}
		removed := trend.Row{Group: g, Period: p, Version: both.Version + 1, Stats: []trend.Stat{measured}}
		removed.Follow(&both)
		if kept := put(removed, files, both); kept.Stat(1).Count != 0 {
			t.Errorf("after the removal it has %+v", kept)
		}
	}
}
