package store

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestOnlyARowThatKnewAnotherMayHaveFewerSamples(t *testing.T) {
	g, p := sample.Group{Turbine: 1}, trend.PeriodOf(sample.Now())-1
	row := func(version, base uint64, first, second uint32) trend.Row {
		return trend.Row{Group: g, Period: p, Version: version, Base: base, Stats: []trend.Stat{{Count: first}, {Count: second}}}
	}
	whole, part, both := row(10, 0, 600, 1), row(20, 0, 200, 5), row(21, 0, 600, 5)
	for _, c := range []struct {
		rows []trend.Row
		want string
	}{
		{[]trend.Row{whole, part}, "21 600 5 true"},
		{[]trend.Row{part, whole}, "21 600 5 true"},
		{[]trend.Row{part, both}, "21 600 5 true"},
		{[]trend.Row{both, whole, part}, "21 600 5 true"},
		{[]trend.Row{whole, row(20, 10, 200, 0)}, "20 200 0 false"},
	} {
		var hasClashed bool
		s := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default(), Clash: func(sample.Group, trend.Period) { hasClashed = true }}))
		for _, row := range c.rows {
			must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))
		}
		kept := must.Get(s.Row(t.Context(), 1, g, p))
		if got := fmt.Sprint(kept.Version, kept.Stat(0).Count, kept.Stat(1).Count, hasClashed); got != c.want {
			t.Errorf("of %+v it has %s, want %s", c.rows, got, c.want)
		}
	}
}
