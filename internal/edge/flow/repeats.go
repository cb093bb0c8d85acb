package flow

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// noteRepeats finds the absent alerts that lie in the episode of one that the run has raised. Input from before
// that one's causes can only make the episode begin sooner, so their withdrawal need not wait for it.
func (r *run) noteRepeats() {
	if r.testsCodes() || r.testsSilence {
		return
	}
	absent := map[plan.Key][]*finding{}
	for _, f := range r.changed {
		if f.absent && f.Time > r.since {
			absent[f.Key] = append(absent[f.Key], f)
		}
	}
	for _, first := range r.changed {
		isOwn := !first.absent && first.Time > r.since && !first.Unproven
		if !isOwn || len(first.Missing) > 0 || r.cleared[first.id] != nil {
			continue
		}
		for _, f := range absent[first.Key] {
			isWithin := first.Time < f.Time && f.Time <= r.done && first.activeAt(f.Time)
			if isWithin && f.Severity <= first.Severity {
				f.moot = max(f.moot, r.condition().Ending(sample.Span{From: first.Time, To: first.Time}).From)
			}
		}
	}
}
