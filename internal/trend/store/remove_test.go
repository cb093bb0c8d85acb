package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

func TestARemovalTakesOnlyTheValueThatItNames(t *testing.T) {
	s := must.Get(Open(Options{FS: vfs.Default, Dir: DirIn(t.TempDir()), Log: slog.Default()}))
	for kind, scale := range []trend.Scale{trend.Line, trend.Compass, trend.Signed, trend.Turns} {
		g, p := sample.Group{Turbine: 1, Kind: sample.KindID(kind)}, trend.PeriodOf(sample.Now())-1
		send := func(mean float64, removes bool) (left int, count uint32) {
			stat := trend.Stat{Mean: float32(scale.Wrap(mean)), Count: 1, Imported: true}
			rows, left, err := s.WithImported(t.Context(), 1, []trend.Value{{Group: g, Period: p, Scale: scale, Stat: stat, Removes: removes}})
			must.Do(err)
			must.Do(s.Put(t.Context(), 1, trend.Chunks(rows)))
			row := must.Get(s.Row(t.Context(), 1, g, p))
			return left, row.Stat(0).Count
		}
		send(451.234567, false)
		if left, count := send(-9999, true); left != 1 || count != 1 {
			t.Errorf("on scale %d, removing another value has left %d, and the count is %d", scale, left, count)
		}
		if left, count := send(451.234567, true); left != 0 || count != 0 {
			t.Errorf("on scale %d, removing that value has left %d, and the count is %d", scale, left, count)
		}
	}
}
