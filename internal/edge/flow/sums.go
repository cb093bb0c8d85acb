package flow

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// summing is how far a task could give the sums of a window.
type summing int

const (
	summed summing = iota
	notYet
	notKept
)

// sumOutputs fills in the seals' sums from the outputs that the task's stages have kept.
func (r *Runner) sumOutputs(a *sealing, seals []records.Seal) summing {
	if len(seals) <= a.leading {
		return summed // All are a prefix's.
	}
	if r.seen.Load() < a.Edition {
		return notYet
	}
	t := r.placed.Load().tasks[a.Slot]
	if t == nil {
		return notKept
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	window := sample.Span{From: plan.Window(a.Time).From, To: seals[0].Through}
	causes := a.causes.Span.Clip(sample.Span{From: a.DataFrom, To: window.To})
	if t.stopped || t.front == nil || t.until < window.To || t.rule.Catalog != a.rule.Catalog || t.prefix != nil && a.prefix == nil {
		return notKept
	}
	if t.front.guard.Failure != nil {
		return notKept
	}
	if t.sealsThrough = max(t.sealsThrough, window.To); t.front.done < window.To && (t.rest != nil || t.quietThrough > t.front.done) {
		r.tend(t)
	}
	if t.front.done < window.To {
		return notYet
	}
	current := !t.outdated(causes) && t.staleThrough <= causes.From && !t.wasBlind(causes)
	// Headquarters may have what the farm has lost, so such a seal must say that it is rebuilt.
	if !current || t.front.lostThrough > causes.From || t.front.start > causes.From || t.front.kept > window.From {
		return notKept
	}
	for step := a.leading; step < len(seals); step++ {
		window.To = seals[step].Through
		seals[step].Sum = stage.Sum(t.front.stages.Outputs(a.Key, step, stage.Span(t.condition(), step, window)))
	}
	return summed
}
