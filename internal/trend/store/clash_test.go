package store

import (
	"fmt"
	"log/slog"
	"reflect"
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

// Each machine may miss any of a row's revisions.
func TestARowThatHasRightlyShrunkStaysSoAndARevisedPartReplacesNoWhole(t *testing.T) {
	g, p := sample.Group{Turbine: 1}, trend.PeriodOf(sample.Now())-1
	after := func(old trend.Row, version uint64, count uint32) trend.Row {
		row := trend.Row{Group: g, Period: p, Version: version, Stats: []trend.Stat{{Count: count}}}
		row.Follow(&old)
		return row
	}
	keeps := func(rows ...trend.Row) trend.Row {
		s := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default(), Clash: func(sample.Group, trend.Period) {}}))
		for _, row := range rows {
			must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))
		}
		return must.Get(s.Row(t.Context(), 1, g, p))
	}
	inImage := after(trend.Row{}, 5, 100)
	whole := after(inImage, 10, 600)
	part := after(after(inImage, 20, 200), 30, 210)
	joined := keeps(whole, part)
	for name, c := range map[string]struct {
		a, b trend.Row
		want uint32
	}{
		"a revised part":          {whole, part, 600},
		"one that lists nothing":  {whole, after(trend.Row{Version: 20}, 30, 200), 600},
		"a part that has shrunk":  {whole, after(part, 40, 150), 600},
		"shrunk, and revised":     {whole, after(after(after(whole, 20, 300), 30, 310), 40, 320), 320},
		"shrunk after a clash":    {whole, after(joined, 40, 50), 50},
		"and meeting the part":    {part, after(joined, 40, 50), 50},
		"and an even earlier row": {inImage, after(joined, 40, 50), 50},
	} {
		if one, other := keeps(c.a, c.b), keeps(c.b, c.a); one.Stat(0).Count != c.want || !reflect.DeepEqual(one, other) {
			t.Errorf("%s: it has %+v or %+v, want %d samples", name, one, other, c.want)
		}
	}
}
