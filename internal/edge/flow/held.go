package flow

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A silence that falls due while the farm is holding its gateway back waits for the end of that (state/holds.go).
// The ledger may learn of a hold only after a run has passed it. What the run then found is judged again, and nobody is told of it.

// holdGoesOnFor is how far behind the ledger's time a hold that is still going on may seem to have ended.
const holdGoesOnFor = 1500 * sample.Millisecond

// heldUntil is for stage.Task.WaitOutHolds. A silence that ends within the hold raises nothing, so that time is unjudged.
func (r *run) heldUntil(key plan.Key, due sample.Time) sample.Time {
	until := r.holds.Load().Until(r.raw, key, due)
	r.unjudged = r.unjudged.Add(sample.Span{From: max(due, r.since), To: until})
	return until
}

// beforeHold returns some time or, if a hold was on then, the start of that. A run must read from before there
// to know since when its silences have lasted. The logs may lack what is over an hour older.
func (s *spec) beforeHold(at sample.Time) sample.Time {
	if !s.testsSilence {
		return at
	}
	held := s.holds.Load().From(s.raw, plan.Key{}, at)
	if len(held) == 0 {
		return at
	}
	return max(min(at, held[0].From), at-sample.Hour)
}

// fellDueInHold returns the rest of the hold in which a silence fell due, if a run has raised it here.
func (t *task) fellDueInHold(f *finding) sample.Span {
	if f.origin != raisedHere || f.Unproven || !t.isSilence(f) {
		return sample.Span{}
	}
	due := f.SilentSince + sample.Time(f.Value*float64(sample.Second))
	return sample.Span{From: due, To: t.holds.Load().Until(t.raw, f.Key, due)}
}

// mayBeHeldBack reports whether a silence lies in a hold, or may yet turn out to.
func (t *task) mayBeHeldBack(farm *state.State, f *finding) bool {
	hold := t.fellDueInHold(f)
	return !hold.Empty() && hold.To > min(f.Time, farm.Now-holdGoesOnFor)
}

// doubtIfHeldBack has a silence judged again if it lies in a hold. The caller holds t.mu.
func (t *task) doubtIfHeldBack(f *finding) {
	moment := sample.Span{From: f.Time - 1, To: f.Time}
	if t.fellDueInHold(f).To > f.Time && !t.dirty.Add(t.reviewing).Covers(moment) {
		t.distrust(moment)
	}
}
