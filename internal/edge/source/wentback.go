package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A source whose times go back may fall silent before they can be dated. Snapshots don't wait for it for long,
// but they must not say that it sent nothing of the times to which those samples may yet move.

// mayMoveInto returns the times to which a wait's samples may move. An offset is inexact, so it can put one a little after its arrival.
func mayMoveInto(w series.Wait) sample.Span {
	ahead := w.Ahead()
	if !ahead.Empty() {
		ahead.To += dating.Tolerance
	}
	return ahead
}

// openWaits returns those whose samples may yet move forward, into a span of a channel.
func (c *channel) openWaits(span sample.Span) (open []series.Wait) {
	var all, undated []state.Undated
	c.Ledger.Read(func(farm *state.State) { all = farm.Undated })
	for i := range all {
		if all[i].Group.Turbine == c.turbine {
			undated = append(undated, all[i])
		}
	}
	c.lock()
	defer c.unlock()
	for hole, w := range c.waits.unreported {
		undated = append(undated, undatedOf(hole.Group, w.Wait))
	}
	for i := range undated {
		u := &undated[i]
		if c.hasOutlived(u) || mayMoveInto(waitOf(u)).Clip(span).Empty() {
			continue
		}
		isUnread := len(c.readers) == 0 && !c.dates.batched.Has(c.group.Kind)
		if u.Group == c.group || u.Group.Kind == unreadKinds && isUnread && c.table.LaneOf(c.group).Kinds.Meets(u.Kinds) {
			open = append(open, waitOf(u))
		}
	}
	return open
}

// hasOutlived reports whether a channel's source has since shown its times. The ledger keeps a wait that has run out, or whose edge has lost the lane.
func (c *channel) hasOutlived(u *state.Undated) bool {
	isOnTime := dating.OnTime(sample.At(c.hearing.last)-c.reached, 0)
	return (c.reached > u.Until || isOnTime && c.reached > mayMoveInto(waitOf(u)).To) && !c.awaitsLaggard(u)
}

// aheadOf is mayMoveInto, as the logs show it. A watch keeps too little to know a resend.
// A steady value passes for one, so it asks all the lane's kinds. It asks the channel's own first, which costs less.
func (c *channel) aheadOf(ctx context.Context, w series.Wait) sample.Span {
	old := c.oldSamples(ctx, w, sample.KindsOf(c.group.Kind))
	if !old.anyNew {
		c.lock()
		kinds := c.table.LaneOf(c.group).Kinds
		c.unlock()
		old = c.oldSamples(ctx, w, kinds)
	}
	switch {
	case !old.some:
		return mayMoveInto(w)
	case !old.anyNew:
		return sample.Span{}
	}
	return mayMoveInto(w).Clip(old.room)
}

// oldSamples describes those that have come during a wait, and lie well behind what had been reached.
type oldSamples struct {
	some bool
	// anyNew says that some had not reached the farm by the time that the newest did.
	anyNew bool
	// room is the times at which they can be dated.
	room sample.Span
}

func (c *channel) oldSamples(ctx context.Context, w series.Wait, kinds sample.Kinds) oldSamples {
	const longestResend = sample.Minute // It bounds the read.
	read := func(span sample.Span, arrived bool) []log.Entry {
		query := log.Query{Turbine: c.turbine, Kinds: kinds, Span: span, Arrived: arrived}
		c.lock()
		elsewhere := c.elsewhere.Meets(sample.Span{From: w.Hole.From, To: w.Arrived})
		c.unlock()
		if elsewhere {
			return c.Keeper.Gather(ctx, query).Entries
		}
		return c.Keeper.Local(query).Entries
	}
	came := slices.DeleteFunc(read(sample.Span{From: w.Settled, To: w.Arrived}, true), func(e log.Entry) bool { return e.Arrived <= w.Settled })
	old := series.FirstArrivals(came, kinds, sample.Span{From: w.Hole.From, To: w.Reached - dating.Tolerance})
	if len(old) == 0 {
		return oldSamples{}
	}
	var hull, arrivals sample.Span
	for s, arrived := range old {
		hull, arrivals = hull.Hull(sample.Span{From: s.Farm - 1, To: s.Farm}), arrivals.Hull(sample.Span{From: arrived - 1, To: arrived})
	}
	found := oldSamples{some: true, anyNew: hull.Len() > longestResend, room: roomAmong(came, kinds, arrivals, w.Reached)}
	if found.anyNew {
		return found
	}
	first := series.FirstArrivals(append(read(hull, false), came...), kinds, hull)
	for s := range old {
		found.anyNew = found.anyNew || first[s] > max(w.Settled, w.Reached+series.Timely)
	}
	return found
}

// roomAmong is for samples that arrived in some span, and lie behind what had been reached. They follow what was on time well before that.
// Their clock may have run on for as long as entries came with nothing on time, until their sensors were on time again.
func roomAmong(entries []log.Entry, kinds sample.Kinds, arrivals sample.Span, reached sample.Time) sample.Span {
	room, ranOn := sample.Span{To: arrivals.To}, arrivals.To
	for i := range entries {
		switch e := &entries[i]; {
		case e.Flags&log.Carry != 0:
		case !dating.OnTime(e.Arrived-e.Span.To, 0):
			ranOn = max(ranOn, e.Arrived)
		case dating.OnTime(e.Arrived-e.Span.From, 0) && e.Arrived <= arrivals.From-dating.Tolerance:
			room.From = max(room.From, e.Span.From)
		}
	}
	if ranOn > room.To {
		room.To = max(room.To, min(ranOn, series.OnTimeAgain(entries, kinds, reached)))
	}
	room.To += dating.Tolerance
	return room
}

// undatedIn returns the times of a piece to which samples may yet move.
func (c *channel) undatedIn(ctx context.Context, piece *records.Piece) cause {
	var awaited sample.Spans
	for _, w := range c.openWaits(piece.Span) {
		awaited = awaited.Add(c.aheadOf(ctx, w))
	}
	if len(awaited) == 0 || c.isUnsent(ctx) {
		return cause{}
	}
	return cause{Spans: awaited, Reason: records.NotDated}
}
