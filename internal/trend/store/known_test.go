//go:build known

package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// This is expected to fail: see known/README.md.

func TestKnownARevisedPartReplacesNoWholeRow(t *testing.T) {
	s := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "/trends", Log: slog.Default(), Clash: func(sample.Group, trend.Period) {}}))
	g, p := sample.Group{Turbine: 1}, trend.PeriodOf(sample.Now())-1
	for _, row := range []trend.Row{
		{Group: g, Period: p, Version: 10, Stats: []trend.Stat{{Count: 600}}},
		{Group: g, Period: p, Version: 30, Base: 20, Stats: []trend.Stat{{Count: 200}}}, // Row 20 was made apart from row 10.
	} {
		must.Do(s.Put(t.Context(), 1, trend.Chunks([]trend.Row{row})))
	}
	if row := must.Get(s.Row(t.Context(), 1, g, p)); row.Stat(0).Count != 600 {
		t.Error("the part has replaced the whole")
	}
}
