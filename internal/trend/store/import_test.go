package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// Package share has the tests of crashes, damage and tidying, which need two stores.

func TestImportsReplaceOnlyImports(t *testing.T) {
	s := must.Get(Open(Options{FS: vfs.Default, Dir: DirIn(t.TempDir()), Log: slog.Default()}))
	g, p := sample.Group{Turbine: 1}, trend.PeriodOf(sample.Now())-1
	imported := func(mean float32) (measured int) {
		stat := trend.Stat{Mean: mean, Count: 1, Imported: true}
		rows, measured, err := s.WithImported(t.Context(), 1, []trend.Value{{Group: g, Period: p, Stat: stat}, {Group: g, Sensor: 1, Period: p, Stat: stat}})
		must.Do(err)
		must.Do(s.Put(t.Context(), 1, trend.Chunks(rows)))
		return measured
	}
	imported(1)
	fromFarm := trend.Row{Group: g, Period: p, Version: uint64(p.End() / sample.Millisecond), Stats: []trend.Stat{{Mean: 9, Count: 5}}}
	must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{fromFarm})))
	measured := imported(2) + imported(3)
	if row := must.Get(s.Row(t.Context(), 1, g, p)); measured != 2 || row.Stats[0] != fromFarm.Stats[0] || row.Stats[1].Mean != 3 {
		t.Errorf("it has left %d, and has %+v", measured, row)
	}
}
