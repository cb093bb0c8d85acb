package edge

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file tells the ledger when the edge has held gateways back, so that they don't pass for silent.

const holdsEvery, holdsPatience = time.Second / 2, 2 * time.Second

func (e *Edge) watchHolds(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(holdsEvery)) {
		stutters := e.stalls.UnreadSince() < sample.Now()-sample.Time(ingest.LookEvery)
		e.holds.Look(!e.verdict().Current && (stutters || e.sched.IsCrowded()))
	}
}

func (e *Edge) listHolds(ctx context.Context) {
	for wasParted := false; chans.Sleep(ctx, chans.UntilNext(holdsEvery)); {
		unlisted, outages := e.holds.Unlisted(), state.Outages{}
		if len(unlisted) == 0 || !e.Led() {
			wasParted = len(unlisted) > 0
			continue
		}
		if wasParted {
			e.noteMadeGoodElsewhere(ctx, unlisted)
			unlisted, wasParted = e.holds.Unlisted(), false
		}
		for who, spans := range unlisted {
			hold, sends := e.keysOfHold(who)
			if outages[hold] = outages[hold].Union(spans); sends.Turbine != 0 {
				hour := spans[0].From - spans[0].From%sample.Hour
				outages[sends] = sample.Spans{{From: hour, To: hour + sample.Hour}}
			}
		}
		try, cancel := context.WithTimeout(ctx, holdsPatience)
		if e.Commit(try, state.Command{Outages: outages}) == nil {
			e.holds.Listed(unlisted)
		}
		cancel()
	}
}

// noteMadeGoodElsewhere is for an edge that has been parted. Its gateways have turned to the others, which knew of no hold.
func (e *Edge) noteMadeGoodElsewhere(ctx context.Context, unlisted map[ingest.Held]sample.Spans) {
	const mostHolds, longest = 8, 2 * sample.Minute // A gateway that waits for longer has stayed.
	table := e.table.Load()
	if table == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holdsPatience)
	defer cancel()
	gather := func(q log.Query) []log.Entry { return e.keeper.Gather(ctx, q).Entries }
	var reads sync.WaitGroup
	defer reads.Wait()
	for who, spans := range unlisted {
		periodic := who.Kinds.Minus(table.OnChange(who.Kinds))
		if periodic == "" {
			continue
		}
		reads.Go(func() {
			for _, hold := range spans[max(0, len(spans)-mostHolds):] {
				if hold.Len() <= longest {
					e.holds.NoteMadeGood(who, hold, ingest.MadeGoodIn(hold, who.Turbine, periodic, gather))
				}
			}
		})
	}
}

// keysOfHold returns the one under which a hold is listed, and any that says whom that bears on.
func (e *Edge) keysOfHold(who ingest.Held) (hold, sends state.Outage) {
	if who.IsStarved {
		return state.Starved(e.name), sends
	}
	if who.IsMadeGood {
		return state.MadeGood(who.Gateway, who.Turbine), sends
	}
	var leg string
	if who.IsTwin {
		leg = e.name
	}
	return state.HeldBack(who.Gateway, who.Turbine, leg), state.Sends(who.Gateway, who.Turbine, who.Kinds)
}

// loggedThrough returns the time up to which the edge has passed on all that bears on a silence.
func (e *Edge) loggedThrough() sample.Time {
	through := e.readers.LoggedThrough()
	if now := time.Now(); sample.At(now)-e.stalls.Freezes.WokeFromLong(now) < sample.Second { // It has yet to see who has waited.
		through = min(through, e.stalls.UnreadSince())
	}
	for who, spans := range e.holds.Unlisted() {
		if !who.IsMadeGood {
			through = min(through, spans[0].From)
		}
	}
	return through
}
