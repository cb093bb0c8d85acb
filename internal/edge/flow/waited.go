package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// This file keeps the times in which an alert was unchecked. An episode that waits for a missing member takes
// any fault for a new one, and a run that starts long after the member left can't find that out from its warm-up.

// mostWaits bounds what the ledger keeps of an alert. A run from before those has only its warm-up.
const mostWaits = 32

// setWaiting says whether an alert is unchecked from some time on.
func (f *finding) setWaiting(from sample.Time, waits bool) {
	onward := sample.Span{From: from - 1, To: sample.Forever}
	f.Unchecked, f.Waited = waits, f.Waited.Minus(sample.Spans{onward})
	if waits {
		f.Waited = f.Waited.Add(onward)
	}
	f.Waited = f.Waited[max(0, len(f.Waited)-mostWaits):]
}

// goOnAs takes what became of an alert after some time from another finding of it.
func (f *finding) goOnAs(other *state.Finding, after sample.Time) {
	f.Ended, f.Unchecked = other.Ended, other.Unchecked
	f.Waited = state.Splice(f.Waited, other.Waited, sample.Span{From: after, To: sample.Forever})
}

// trails reports whether the front has yet to reach a time at which the ledger says that an alert began or ceased to wait.
func (t *task) trails(have *state.Alert) bool {
	ahead := sample.Span{From: t.front.done - 1, To: min(t.until, sample.Now()) - 1}
	return slices.ContainsFunc(have.Waited, func(wait sample.Span) bool { return ahead.Has(wait.From) || ahead.Has(wait.To) })
}
