package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// noteRepeats finds the absent alerts that lie in the episode of one that the run has raised. Input from before
// that one's causes can only make the episode begin sooner, so their withdrawal need not wait for it.
func (r *run) noteRepeats() {
	if r.testsCodes() || r.testsSilence {
		return
	}
	unfound := map[plan.Key][]*finding{}
	for _, f := range r.changed {
		if f.origin == absent && f.Time > r.since {
			unfound[f.Key] = append(unfound[f.Key], f)
		}
	}
	for _, first := range r.changed {
		isOwn := first.origin != absent && first.Time > r.since && !first.Unproven
		if !isOwn || len(first.Missing) > 0 || r.cleared[first.id] != nil {
			continue
		}
		for _, f := range unfound[first.Key] {
			isWithin := first.Time < f.Time && f.Time <= r.done && first.activeAt(f.Time)
			if isWithin && f.Severity <= first.Severity {
				f.moot = max(f.moot, r.condition().Ending(sample.Span{From: first.Time, To: first.Time}).From)
			}
		}
	}
}

// awaitsRepeat reports whether an alert is believed to lie ahead, within the episode of one that the review has raised.
// The ledger may have been told of the earlier one, by a task that stopped before it could withdraw the later.
func (v *review) awaitsRepeat() bool {
	own := map[plan.Key][]*finding{}
	for _, f := range v.believed { // By rising time.
		if f.Time <= v.done {
			if f.Time > v.since && f.activeAt(v.done) {
				own[f.Key] = append(own[f.Key], f)
			}
			continue
		}
		covers := func(first *finding) bool { return first.Severity >= f.Severity && first.activeAt(f.Time) }
		if f.Time <= v.believedThrough && slices.ContainsFunc(own[f.Key], covers) {
			return true
		}
	}
	return false
}
