package edge

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// cutsPause lets a storm's cut take shape before the source stages are told again.
	cutsPause = 25 * time.Millisecond
	pinEvery  = 2 * time.Second
)

// runCuts tells the source stages of the ledger's cuts at once, and the log what it must keep for them.
func (e *Edge) runCuts(ctx context.Context) {
	ctx = sched.As(ctx, sched.Snapshots)
	pins := chans.Every(ctx, pinEvery)
	var wanting state.Wanting
	var noticed noticePins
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
			// Pulls are due from their windows' starts, and each new window's wait for this.
			sched.Do(sched.By(ctx, sched.Snapshots, time.Unix(0, 0)), func() { wanted = wanting.Of(cuts) })
			e.sources.SetWanted(wanted, cuts.LateAt)
			chans.Sleep(ctx, cutsPause+chans.GatherAfter(began))
		case <-pins:
			e.pin(ctx, &noticed)
		case done := <-e.pinAsked:
			e.pin(ctx, &noticed)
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

// noticePins is what the pending alerts will ask for, under one configuration.
type noticePins struct {
	pins   state.Pins
	config *records.Config
	cursor state.NewsCursor
}

// pinNotices adds those that are new, a few at a time, since the ledger waits meanwhile.
func (e *Edge) pinNotices(to *noticePins) {
	const atOnce = 200
	if config := e.replica.config.Load(); config != to.config {
		*to = noticePins{config: config}
	}
	notices, isAll := e.replica.noticesSince(&to.cursor)
	if isAll {
		to.pins = state.Pins{}
	}
	for some := range slices.Chunk(notices, atOnce) {
		e.Read(func(s *state.State) { s.PinNotices(to.pins, some) })
	}
}

func (e *Edge) pin(ctx context.Context, noticed *noticePins) {
	table := e.table.Load()
	if !e.ledger.Ready() || table == nil {
		return // Until the ledger has caught up, it may lack the cuts for what is on disk.
	}
	e.pinNotices(noticed) // This comes first: one that is committed meanwhile then has its cut.
	var cuts *state.State
	others, unjudged := maps.Clone(noticed.pins), state.Pins{}
	e.Read(func(s *state.State) {
		cuts = s.OnlyCuts()
		s.PinInputs(others, s.Now)
		// With no quorum the ledger's time stands still, and all that comes meanwhile will be judged again.
		if now := sample.Now(); now-s.Now > state.Pause {
			s.PinInputs(unjudged, now)
		}
	})
	var ranks []map[sample.Group]sample.Spans
	sched.Do(ctx, func() {
		ranked := cuts.Ranked()
		ranked[0].Join(others)
		for _, pins := range ranked {
			ranks = append(ranks, withNeighbours(table, withForerunners(table, pins)))
		}
	})
	if parked := e.parked.Load().ParkedPins(); len(parked) > 0 {
		ranks = append(ranks, parked)
	}
	if len(unjudged) > 0 { // It comes last, since it grows for as long as the quorum is away.
		ranks = append(ranks, withNeighbours(table, withForerunners(table, unjudged)))
	}
	e.log.Pin(ranks...)
}

// withForerunners adds to some pins what their sensors sent under earlier ids.
func withForerunners(table *route.Table, pins state.Pins) state.Pins {
	if len(table.Imports) == 0 {
		return pins
	}
	earlier := state.Pins{}
	for g, spans := range pins {
		for _, s := range table.Successions(g) {
			for _, from := range s.From {
				if past := spans.Clip(s.Span); len(past) > 0 {
					earlier.Join(withForerunners(table, state.Pins{{Turbine: g.Turbine, Kind: from.Shape.Kind}: past}))
				}
			}
		}
	}
	pins.Join(earlier)
	return pins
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
			wider.Put(series.Around(shape, span))
		}
		pins[g] = wider
	}
	return pins
}
