package store

import (
	"fmt"
	"log/slog"
	"math"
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

func TestAStepKeepsTheExtremesThatItHas(t *testing.T) {
	s := must.Get(Open(Options{FS: vfs.Default, Dir: DirIn(t.TempDir()), Log: slog.Default()}))
	g, day, unknown := sample.Group{Turbine: 1}, trend.PeriodOf(sample.Now()).Floor(trend.Day)-trend.Day, float32(math.NaN())
	bare, full := trend.Stat{Mean: 50, Min: unknown, Max: unknown, Count: 1, Imported: true}, trend.Stat{Mean: 60, Min: 55, Max: 99, Count: 1, Imported: true}
	must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{
		{Group: g, Period: day, Version: 1, Stats: []trend.Stat{bare, bare}}, {Group: g, Period: day + 1, Version: 1, Stats: []trend.Stat{full, bare}},
	})))
	for _, from := range []string{"rows", "a summary"} {
		var got string
		must.Do(s.Read(t.Context(), Query{Farm: 1, From: day, To: day + trend.Day, Step: trend.Day}, func(r *trend.Row) error {
			got = fmt.Sprint(r.Stats[0].Min, r.Stats[0].Max, r.Stats[1].Min, r.Stats[1].Max)
			return nil
		}))
		b := s.booksOf(1)[0]
		if must.Do(b.summarise(t.Context(), b.digest.Load())); got != "50 99 NaN NaN" || b.summary(t.Context(), Query{}) == nil {
			t.Errorf("from %s, got %s", from, got)
		}
	}
}
