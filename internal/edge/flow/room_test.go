package flow

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// weighing is a farm that answers no fetch, and counts the samples that those ask for.
type weighing struct {
	*farm
	catalog *catalog.Catalog
	samples atomic.Int64
}

func (w *weighing) Fetch(ctx context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	w.samples.Add(int64(state.Rate(w.catalog, 1, g) * span.Len().Seconds()))
	<-ctx.Done()
	return series.Stretch{}, ctx.Err()
}

func TestAnEdgeThatTakesOverReadsNoMoreAtOnceThanItHasRoomFor(t *testing.T) {
	const unpacked = 88 // The bytes of a field gateway's sample.
	for _, turbines := range []int{9, 90} {
		synctest.Test(t, func(t *testing.T) {
			f := &farm{Ledger: edgetest.NewLedger(turbines, "a"), t: t, t0: sample.Now()}
			f.SetRule("read all sensors | group by turbine | alert if silent for 10s")
			f.runUntil(50)
			table, next := f.Table("a"), &weighing{farm: f}
			next.catalog = table.Catalog
			ctx, cancel := context.WithCancel(sched.With(t.Context(), sched.New(f.Cores(), nil)))
			runner := NewRunner(ctx, "a", next)
			defer runner.Wait()
			defer cancel()
			f.Read(func(s *state.State) { runner.Place(s, table) })
			synctest.Wait()
			if bytes := unpacked * int(next.samples.Load()); bytes == 0 || bytes > f.Cores()*sched.RoomPerCore {
				t.Errorf("for %d turbines it is reading %d MiB", turbines, bytes>>20)
			}
		})
	}
}

// Legs that other runs have yet to pass may take all the room that there is for those.
func TestALongReadFetchesEachSampleOnceThoughNoLegCanBeKept(t *testing.T) {
	for _, length := range []sample.Time{100, 1000} {
		story(t, "read nacelle temp | alert if silent for 10s", func(f *farm) {
			f.runUntil(length + 10)
			r, whole := f.runner, f.span(0, length)
			task, before := r.placed.Load().list[0], f.decoded.Load()
			task.mu.Lock()
			ride := r.join(task, whole)
			task.mu.Unlock()
			r.passes.mu.Lock()
			r.passes.size += keptBytes
			r.passes.mu.Unlock()
			for rest := whole; !rest.Empty(); {
				rest.From = ride.fetch(r.ctx, nil, []sample.Span{{From: rest.From, To: rest.From + 5*second}})[0].Span.To
			}
			if read := sample.Time(f.decoded.Load() - before); read != whole.Len() {
				t.Errorf("for %d s it has read %.0f", length, read.Seconds())
			}
		})
	}
}
