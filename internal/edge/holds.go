package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file tells the ledger when the edge has held gateways back, so that they don't pass for silent.

const holdsEvery, holdsPatience = time.Second / 2, 2 * time.Second

func (e *Edge) watchHolds(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(holdsEvery)) {
		stutters := e.stalls.UnreadSince() < sample.Now()-sample.Time(ingest.LookEvery)
		e.holds.Look(stutters || e.sched.IsCrowded())
	}
}

func (e *Edge) listHolds(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(holdsEvery)) {
		unlisted, outages := e.holds.Unlisted(), state.Outages{}
		if len(unlisted) == 0 || !e.Led() {
			continue
		}
		for who, spans := range unlisted {
			key := e.keyOfHold(who)
			outages[key] = outages[key].Union(spans)
		}
		try, cancel := context.WithTimeout(ctx, holdsPatience)
		if e.Commit(try, state.Command{Outages: outages}) == nil {
			e.holds.Listed(unlisted)
		}
		cancel()
	}
}

// keyOfHold has whole lanes, since this edge may not yet have had a gateway's slow kinds.
func (e *Edge) keyOfHold(who ingest.Held) state.Outage {
	if who.IsStarved {
		return state.Starved(e.name)
	}
	kinds := who.Kinds
	if table := e.table.Load(); table != nil {
		for _, lane := range table.Lanes[who.Turbine] {
			if lane.Kinds.Meets(who.Kinds) {
				kinds = kinds.Or(lane.Kinds)
			}
		}
	}
	if who.IsTwin {
		return state.LegHeldBack(e.name, who.Turbine, kinds)
	}
	return state.HeldBack(who.Turbine, kinds)
}

// loggedThrough returns the time up to which the edge has passed on all that bears on a silence.
func (e *Edge) loggedThrough() sample.Time {
	through := e.readers.LoggedThrough()
	if now := time.Now(); sample.At(now)-e.stalls.Freezes.WokeFromLong(now) < sample.Second { // It has yet to see who has waited.
		through = min(through, e.stalls.UnreadSince())
	}
	for _, spans := range e.holds.Unlisted() {
		through = min(through, spans[0].From)
	}
	return through
}
