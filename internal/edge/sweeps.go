package edge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	sweepEvery = time.Second
	// sweepPause lets a storm's cut take shape before it is swept again.
	sweepPause = 100 * time.Millisecond
	// Copying out a picture of hugePicture samples takes the processors that the rest of its
	// storm's alerts need, so it waits for stormPause. Only a sweep frees samples, so none is lost.
	hugePicture = 10 * cut.Heavy
	stormPause  = time.Second
)

// runSweeps applies the ledger's cuts and horizon to the store: at once for a new cut,
// and every second.
func (e *Edge) runSweeps(ctx context.Context) {
	ticks := chans.Every(ctx, sweepEvery)
	var last history.Retention
	var routingAt, cutsAt uint64
	var huge string // The latest such cut.
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-e.sweep:
		}
		e.node.Yield(ctx)
		routing := e.node.Routing()
		if routing == nil || !e.ledger.Ready() {
			continue // Until the ledger has caught up, it may lack the cuts for what is on disk.
		}
		next := last
		next.Now, next.History, next.Layout = sample.Now(), state.History, routing.Layout
		var shown []state.Event // Taken first: one that is committed meanwhile then has its cut.
		for _, alert := range e.replica.pendingAlerts() {
			shown = append(shown, alert.Event)
		}
		hugeBefore := huge
		e.Read(func(s *state.State) {
			if s.CutsAt != cutsAt {
				cutsAt, next.Pinned, huge = s.CutsAt, s.Pinned(), cmp.Or(hugeCut(s, next.Now), huge)
			}
			if s.RoutingAt != routingAt {
				routingAt, next.LookBack, next.Leads = s.RoutingAt, s.LookBacks(), leads(s.Catalog())
			}
			horizon := s.Horizon(next.Now)
			horizon.HoldFor(s, shown)
			next.Unread, next.Held = horizon.Unread, horizon.Held
			e.horizonLag.Store(int64(horizon.Lag))
		})
		last = next
		e.node.SetRetention(&next)
		if huge != hugeBefore {
			chans.Sleep(ctx, stormPause)
		}
		e.store.Sweep(&next)
		chans.Signal(e.flush)
		time.Sleep(sweepPause)
	}
}

// hugeCut names a cut that wants a huge picture for an alert of the last moment, or is "".
func hugeCut(s *state.State, now sample.Time) string {
	for _, c := range s.CutList() {
		if slices.ContainsFunc(c.Wants, func(w cut.Want) bool {
			return w.Weight >= hugePicture && now-(w.Span.To-plan.After) < sample.Time(stormPause)
		}) {
			return c.ID
		}
	}
	return ""
}

func leads(cat *catalog.Catalog) map[sample.KindID]sample.Time {
	out := map[sample.KindID]sample.Time{}
	for _, kind := range cat.Kinds {
		if kind.OnChange {
			out[kind.ID] = plan.Lead
		}
	}
	return out
}

// runFlushes has a goroutine of its own, so that a slow disk holds up nothing else.
func (e *Edge) runFlushes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.flush:
			e.store.Flush(sample.Now())
		}
	}
}
