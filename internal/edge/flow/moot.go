package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// After a failover, resends are listed as late while most tasks have yet to catch up that far. A front that fetches
// such a span afterwards has the late samples, and a review would only do its work again.

// mootAfter is how far beyond a late span the front must have fetched too. Samples bear on the holes and caveats beside them.
const mootAfter = 5 * sample.Second

// mooting is what a task knows of that. Its mutex guards it, and all that follows needs that.
type mooting struct {
	// unmet is the spans that are dirty only for late input, and that the front had yet to reach.
	unmet sample.Spans
	// fresh has, by input, what the front has last been fed from legs that were begun after all its doubts.
	fresh []sample.Span
}

// doubtInput is distrust for late input.
func (t *task) doubtInput(span sample.Span) {
	isUnmet := t.front != nil && t.reviewing.Empty() && span.From > max(t.front.since+1, slices.Max(t.front.cursors))
	own := t.unmet.Union(sample.Spans{}.Add(span).Minus(t.dirty))
	if t.distrust(span); isUnmet {
		t.unmet = own
	}
}

// noteFresh takes a stretch that the front is about to be fed.
func (t *task) noteFresh(input int, got fetched) {
	span := sample.Span{From: t.front.cursors[input], To: got.Span.To}
	if len(t.unmet) == 0 || got.leg <= t.staleLegs || span.Empty() {
		return
	}
	if t.fresh == nil {
		t.fresh = make([]sample.Span, len(t.inputs))
	}
	if t.fresh[input].To == span.From {
		span.From = t.fresh[input].From
	}
	t.fresh[input] = span
}

// dropMoot forgets the late spans that every input has had afresh.
func (t *task) dropMoot() {
	t.unmet = slices.DeleteFunc(t.unmet, func(late sample.Span) bool {
		lacks := func(fresh sample.Span) bool { return fresh.From > late.From || fresh.To < late.To+mootAfter }
		if t.fresh == nil || slices.ContainsFunc(t.fresh, lacks) {
			return false
		}
		t.dirty = t.dirty.Minus(sample.Spans{late})
		return true
	})
}

// mayTurnMoot reports whether the first dirty span should wait for the catch-up that is passing it.
func (t *task) mayTurnMoot() bool {
	return t.fetching && t.front != nil && len(t.unmet) > 0 && t.unmet[0] == t.dirty[0] && t.front.done < t.unmet[0].To+mootAfter
}
