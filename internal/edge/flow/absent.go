package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file has what a task may not yet say, because other edges may know better.

// unheard returns the input of a silence that some edge has yet to account for, and reports whether to wait for that.
// The tasks know of all that the ledger lists as late up to the index seen.
func (t *task) unheard(farm *state.State, f *finding, seen uint64, now sample.Time) (without []records.Skip, wait bool) {
	if f.origin == inherited || !t.isSilence(f) {
		return nil, false
	}
	through, back := farm.AccountedThrough(), t.bearsOn(f.Time, f.Time)
	span, left := farm.StraysAway(back, now) // An earlier run may have read those, so they bear on a withdrawal too.
	if untold := back.Clip(sample.Span{From: through, To: sample.Forever}); f.origin != absent && !untold.Empty() {
		span, left = span.Hull(untold), max(left, through)
	}
	for _, deaf := range farm.Deaf { // An edge's diary may yet show that the farm was listening.
		if f.origin == absent && through < deaf.To && !deaf.Clip(back).Empty() {
			span, left = span.Hull(deaf.Clip(back)), max(left, deaf.To)
		}
	}
	if span.Empty() {
		return nil, farm.LateAt > seen
	}
	for _, g := range t.raw {
		named := slices.ContainsFunc(f.Without, func(skip records.Skip) bool { return skip.Group == g && skip.Span.To >= span.To })
		if f.isOf(g) && !named {
			without = append(without, records.Skip{Group: g, Span: span})
		}
	}
	return without, now < max(left+giveUpAfter, regatheredBy(farm))
}

// isBeyondJudging reports whether an alert is a silence that is over, and that no run has found because a budget has dropped its input.
// Whoever raised it may have been the only one to hear nothing.
func (t *task) isBeyondJudging(f *finding) bool {
	isDropped := func(hole series.Hole) bool {
		return hole.Reason == records.HoldFull || hole.Reason == records.OutboxFull
	}
	return f.Unproven && f.Ended != 0 && t.isSilence(f) && f.hasHole(t.bearsOn(f.Time, f.Time), isDropped)
}
