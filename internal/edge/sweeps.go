package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/chans"
	"github.com/windsnap/windsnap/internal/farm"
	"github.com/windsnap/windsnap/internal/history"
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	sweepEvery = time.Second
	// sweepPause lets a storm's cut take shape before it is swept again.
	sweepPause = 100 * time.Millisecond
)

// runSweeps applies the ledger's cuts and horizon to the store: at once for a new cut,
// and every second.
func (e *Edge) runSweeps(ctx context.Context) {
	ticker := time.NewTicker(sweepEvery)
	defer ticker.Stop()
	var last history.Retention
	var routingAt, cutsAt uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-e.sweep:
		}
		routing := e.node.Routing()
		if routing == nil || !e.ledger.Ready() {
			continue // Until the ledger has caught up, it may lack the cuts for what is on disk.
		}
		next := last
		next.Now, next.History, next.Layout = sample.Now(), farm.History, routing.Layout
		var shown []farm.Event // Taken first: one that is committed meanwhile then has its cut.
		for _, alert := range e.replica.pendingAlerts() {
			shown = append(shown, alert.Event)
		}
		e.Read(func(s *farm.State) {
			if s.CutsAt != cutsAt {
				cutsAt, next.Pinned = s.CutsAt, s.Pinned()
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
		e.store.Sweep(&next)
		chans.Signal(e.flush)
		time.Sleep(sweepPause)
	}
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
