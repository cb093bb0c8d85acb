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

// openWaits returns those whose samples may yet move forward, into a span of a channel.
func (c *channel) openWaits(span sample.Span) (open []series.Wait) {
	var undated []state.Undated
	c.Ledger.Read(func(farm *state.State) { undated = farm.Undated })
	c.lock()
	defer c.unlock()
	for hole, w := range c.waits.unreported {
		undated = append(slices.Clip(undated), undatedOf(hole.Group, w.Wait))
	}
	for i := range undated {
		u := &undated[i]
		if u.Group.Turbine != c.group.Turbine || c.hasOutlived(u) || waitOf(u).Ahead().Clip(span).Empty() {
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
	return c.reached > u.Until || isOnTime && c.reached > waitOf(u).Ahead().To+dating.Tolerance
}

// isFalseAlarm reports whether the logs explain why times seemed to go back. A watch keeps too little to know a resend.
// A steady value passes for one, so it asks all the lane's kinds. It asks the channel's own first, which costs less.
func (c *channel) isFalseAlarm(ctx context.Context, w series.Wait) bool {
	if _, anyNew := c.oldSamples(ctx, w, sample.KindsOf(c.group.Kind)); anyNew {
		return false
	}
	c.lock()
	kinds := c.table.LaneOf(c.group).Kinds
	c.unlock()
	some, anyNew := c.oldSamples(ctx, w, kinds)
	return some && !anyNew
}

// oldSamples reports whether samples have come during a wait that lie well behind what had been reached,
// and whether any of those had not reached the farm before.
func (c *channel) oldSamples(ctx context.Context, w series.Wait, kinds sample.Kinds) (some, anyNew bool) {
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
	var hull sample.Span
	for s := range old {
		hull = hull.Hull(sample.Span{From: s.Farm - 1, To: s.Farm})
	}
	if hull.Empty() || hull.Len() > longestResend {
		return len(old) > 0, len(old) > 0
	}
	first := series.FirstArrivals(append(read(hull, false), came...), kinds, hull)
	for s := range old {
		if first[s] > max(w.Settled, w.Reached) {
			return true, true
		}
	}
	return true, false
}

// excuseUndated takes back a piece's silences in the times to which samples may yet move.
func (c *channel) excuseUndated(ctx context.Context, piece *records.Piece) {
	if !piece.HasGaps() {
		return
	}
	var awaited sample.Spans
	for _, w := range c.openWaits(piece.Span) {
		if !c.isFalseAlarm(ctx, w) {
			awaited = awaited.Add(w.Ahead())
		}
	}
	if len(awaited) == 0 || c.isUnsent(ctx) {
		return
	}
	for i := range piece.Gaps {
		if gap := &piece.Gaps[i]; gap.Reason == records.SourceSilent && !gap.Doubted && awaited.Meets(gap.Span) {
			gap.Reason = records.NotDated
		}
	}
}
