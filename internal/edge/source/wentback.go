package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A source whose times go back may fall silent before they can be dated. Snapshots don't wait for it for long,
// but they must not say that it sent nothing of the times to which those samples may yet move.

// awaitedAt returns the times to which samples of a channel may yet move forward.
func (c *channel) awaitedAt() (spans sample.Spans) {
	var undated []state.Undated
	c.Ledger.Read(func(farm *state.State) { undated = farm.Undated })
	c.lock()
	defer c.unlock()
	for hole, w := range c.waits.unreported {
		undated = append(slices.Clip(undated), undatedOf(hole.Group, w.Wait))
	}
	for i := range undated {
		u := &undated[i]
		if u.Group.Turbine != c.group.Turbine || c.hasOutlived(u) {
			continue
		}
		isUnread := len(c.readers) == 0 && !c.dates.batched.Has(c.group.Kind)
		if u.Group == c.group || u.Group.Kind == unreadKinds && isUnread && c.table.LaneOf(c.group).Kinds.Meets(u.Kinds) {
			spans = spans.Add(waitOf(u).Ahead())
		}
	}
	return spans
}

// hasOutlived reports whether a channel's source has since shown its times. The ledger keeps a wait that has run out, or whose edge has lost the lane.
func (c *channel) hasOutlived(u *state.Undated) bool {
	isOnTime := dating.OnTime(sample.At(c.hearing.last)-c.reached, 0)
	return c.reached > u.Until || isOnTime && c.reached > waitOf(u).Ahead().To+dating.Tolerance
}

// excuseUndated takes back a piece's silences in those times.
func (c *channel) excuseUndated(ctx context.Context, piece *records.Piece) {
	if !piece.HasGaps() {
		return
	}
	awaited := c.awaitedAt()
	if !awaited.Meets(piece.Span) || c.isUnsent(ctx) {
		return
	}
	for i := range piece.Gaps {
		if gap := &piece.Gaps[i]; gap.Reason == records.SourceSilent && !gap.Doubted && awaited.Meets(gap.Span) {
			gap.Reason = records.NotDated
		}
	}
}
