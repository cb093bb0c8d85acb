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
		e.holds.Look(!e.verdict().Current && (stutters || e.sched.IsCrowded()))
	}
}

func (e *Edge) listHolds(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(holdsEvery)) {
		unlisted, outages := e.holds.Unlisted(), state.Outages{}
		if len(unlisted) == 0 || !e.Led() {
			continue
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

// keysOfHold returns the one under which a hold is listed, and any that says whom that bears on.
func (e *Edge) keysOfHold(who ingest.Held) (hold, sends state.Outage) {
	if who.IsStarved {
		return state.Starved(e.name), sends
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
	for _, spans := range e.holds.Unlisted() {
		through = min(through, spans[0].From)
	}
	return through
}
