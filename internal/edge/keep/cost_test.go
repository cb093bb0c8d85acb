package keep_test

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/sample"
)

// cost is what it took to keep a backlog, counted for each of its entries.
type cost struct{ messages, syncs, allocations, looks, wakes float64 }

// lookedAt counts how often the keeper asks whether an entry is still wanted.
type lookedAt struct {
	context.Context
	looks atomic.Int64
}

func (l *lookedAt) Err() error {
	l.looks.Add(1)
	return l.Context.Err()
}

// costOfBacklog sends entries for a second, and all of them wait for a slow standby. A snapshot waits for every tenth.
func costOfBacklog(t *testing.T, entries int) (each cost) {
	story(t, func(f *farm) {
		f.machines["b"].SyncTakes.Store(int64(1900 * time.Millisecond))
		began, before, ctx := time.Now(), f.totals(), &lookedAt{Context: f.t.Context()}
		var work sync.WaitGroup
		var wakes atomic.Int64
		for i := range entries {
			from := sample.Now() - sample.Hour + sample.Time(i)*edgetest.Period
			span := sample.Span{From: from, To: from + edgetest.Period}
			work.Add(1)
			if err := f.machines["c"].Keeper.Keep(ctx, edgetest.Batch(1, span), work.Done); err != nil {
				f.t.Fatal(err)
			}
			time.Sleep(time.Second / time.Duration(entries))
			if i%10 == 0 {
				work.Go(func() { wakes.Add(f.awaitDisks(span)) })
			}
		}
		work.Wait()
		after, n := f.totals(), float64(entries)
		time.Sleep(time.Since(began))
		idle := f.totals().allocations - after.allocations // By the beats, in as long a time.
		each = cost{
			messages: (after.messages - before.messages) / n, syncs: (after.syncs - before.syncs) / n,
			allocations: (after.allocations - before.allocations - idle) / n, looks: float64(ctx.looks.Load()) / n, wakes: float64(wakes.Load()) / n,
		}
	})
	return each
}

// awaitDisks waits for a span of turbine 1 as a snapshot does, and counts how often it was woken.
func (f *farm) awaitDisks(span sample.Span) (wakes int64) {
	time.Sleep(10 * time.Millisecond)
	for ; ; wakes++ {
		settled := f.machines["a"].Keeper.HurrySync(sample.Group{Turbine: 1, Kind: edgetest.NacelleTemp}, span)
		if settled == nil {
			return wakes
		}
		<-settled
	}
}

func (f *farm) totals() (total cost) {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	total.allocations = float64(memory.Mallocs)
	for _, m := range f.machines {
		total.messages += float64(m.Mesh.Messages())
		total.syncs += float64(m.Syncs.Load())
	}
	return total
}

func TestAnEntryCostsNoMoreWhenTenTimesAsManyWait(t *testing.T) {
	few, many := costOfBacklog(t, 200), costOfBacklog(t, 2000)
	for name, c := range map[string]struct{ few, many, budget float64 }{
		"messages":            {few.messages, many.messages, 4.5}, // An offer, a copy and their acknowledgements.
		"syncs":               {few.syncs, many.syncs, 0.25},
		"allocations":         {few.allocations, many.allocations, 66},
		"looks at its ticket": {few.looks, many.looks, 3},
		"snapshots woken":     {few.wakes, many.wakes, 0.11},
	} {
		t.Logf("%s: %.3f, %.3f", name, c.few, c.many)
		if c.few > c.budget || c.many > 1.1*c.few {
			t.Errorf("%s for each entry: %.2f among 200, and %.2f among 2,000; the budget is %v", name, c.few, c.many, c.budget)
		}
	}
}
