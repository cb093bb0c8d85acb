package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/turns"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// cutsPause lets a storm's cut take shape before the source stages are told again.
	cutsPause = 25 * time.Millisecond
	pinEvery  = 2 * time.Second
)

// runCuts tells the source stages of the ledger's cuts at once, and the log what it must keep for them.
func (e *Edge) runCuts(ctx context.Context) {
	ctx = turns.Patiently(ctx)
	pins := chans.Every(ctx, pinEvery)
	var wanting state.Wanting
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.cutsMoved:
			began := time.Now()
			var cuts *state.State
			var wanted state.Pins
			e.Read(func(s *state.State) {
				if s.RoutingAt == e.routedAt.Load() {
					cuts = s.OnlyCuts()
				}
			})
			if cuts == nil {
				continue // A cut is read by the routing that came with it, which signals again.
			}
			e.background.Do(ctx, func() { wanted = wanting.Of(cuts) })
			e.sources.SetWanted(wanted, cuts.LateAt)
			chans.Sleep(ctx, cutsPause+turns.RestAfter(began))
		case <-pins:
			e.pin(ctx)
		case done := <-e.pinAsked:
			e.pin(ctx)
			close(done)
		}
	}
}

// pinNow returns once the log has been told of all that the ledger wanted kept at the time of the call.
func (e *Edge) pinNow(ctx context.Context) error {
	if err := e.ledger.Barrier(ctx); err != nil {
		return err
	}
	done := make(chan struct{})
	for asking := e.pinAsked; ; asking = nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case asking <- done:
		case <-done:
			return nil
		}
	}
}

func (e *Edge) pin(ctx context.Context) {
	table := e.table.Load()
	if !e.ledger.Ready() || table == nil {
		return // Until the ledger has caught up, it may lack the cuts for what is on disk.
	}
	notices := e.replica.pendingNotices() // Taken first: one that is committed meanwhile then has its cut.
	var cuts *state.State
	others := state.Pins{}
	e.Read(func(s *state.State) {
		cuts = s.OnlyCuts()
		s.PinInputs(others)
		s.PinNotices(others, notices)
	})
	var ranks []map[sample.Group]sample.Spans
	e.background.Do(ctx, func() {
		ranked := cuts.Ranked()
		ranked[0].Join(others)
		for _, pins := range ranked {
			ranks = append(ranks, withNeighbours(table, pins))
		}
	})
	e.log.Pin(ranks...)
}

// withNeighbours widens some pins to all that a read of them needs. Only the samples around a span show that its ends are whole.
func withNeighbours(table *route.Table, pins state.Pins) state.Pins {
	for g, spans := range pins {
		if int(g.Kind) >= len(table.Catalog.Kinds) {
			continue
		}
		shape := table.Shape(g)
		var wider sample.Spans
		for _, span := range spans {
			wider = wider.Add(series.Around(shape, span))
		}
		pins[g] = wider
	}
	return pins
}
