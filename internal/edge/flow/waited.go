package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file keeps the times in which an alert was unchecked. An episode that waits for a missing member takes
// any fault for a new one, and a run that starts long after the member left can't find that out from its warm-up.

// mostWaits bounds what the ledger keeps of an alert. A run from before those declares that time unjudged.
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

// forgottenThrough returns the time up to which an alert's waits may have been dropped, or zero.
func (f *finding) forgottenThrough() sample.Time {
	if len(f.Waited) < mostWaits {
		return 0
	}
	return f.Waited[len(f.Waited)-mostWaits].From
}

// noteForgotten finds the open episodes of which the ledger can't say whether they wait at the run's start.
func (r *run) noteForgotten(believed []*finding) {
	if r.condition().Merge() < 0 {
		return
	}
	r.forgotten = map[records.AlertID]sample.Time{}
	for _, f := range believed {
		if !f.activeAt(r.since) || r.last(f.Key).id != f.id {
			continue
		}
		through := f.forgottenThrough()
		r.unjudged = r.unjudged.Add(sample.Span{From: r.since, To: through})
		switch {
		case f.Time >= r.levelledAt:
		case len(f.Waited) == 0: // Release 0.2.0 kept none.
			through = sample.Forever
		default:
			through = max(through, f.Waited[0].From)
		}
		if through > r.since {
			r.forgotten[f.id] = through
		}
	}
}

// passWait comes just before a believed alert. One that is no graver than its episode shows that the episode was waiting.
func (r *run) passWait(believed *finding) {
	last := r.last(believed.Key)
	if last != nil && believed.Time <= r.forgotten[last.id] && believed.Severity <= last.Severity && believed.belief >= asConfirmed {
		r.stages.Waits(believed.Key)
	}
}

// goOnAs takes what became of an alert after some time from another finding of it.
func (f *finding) goOnAs(other *state.Finding, after sample.Time) {
	f.Ended, f.EndUnsure, f.Unchecked = other.Ended, other.EndUnsure, other.Unchecked
	f.Waited = state.Splice(f.Waited, other.Waited, sample.Span{From: after, To: sample.Forever})
}

// trails reports whether the front has yet to reach a time at which the ledger says that an alert began or ceased to wait.
func (t *task) trails(have *state.Alert) bool {
	ahead := sample.Span{From: t.front.done - 1, To: min(t.until, sample.Now()) - 1}
	return slices.ContainsFunc(have.Waited, func(wait sample.Span) bool { return ahead.Has(wait.From) || ahead.Has(wait.To) })
}
