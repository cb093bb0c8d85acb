package flow

import (
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A switch's change often lands a moment behind its frontier. A test of silence on a whole turbine would read all of that again each time,
// though the switch can make no difference while the turbine's other sensors are heard. All this needs t.mu held.

// isOfSwitches reports whether a task tests only silence, and a late span has only report-on-change sensors of its input.
func (t *task) isOfSwitches(late *state.Late) bool {
	if !t.testsSilence || !t.testsOnlySilence() || t.prefix != nil || late.Lost || t.front == nil || t.until != sample.Forever {
		return false
	}
	for kind := range late.Kinds.And(t.kinds).All() {
		if !t.catalog.Kinds[kind].OnChange {
			return false
		}
	}
	return true
}

// sortLateSwitches drops those that lie where every key was steadily heard, and has those reviewed that can't. It reports whether there were any of them.
func (t *task) sortLateSwitches() (needsReview bool) {
	if len(t.lateSwitches) == 0 {
		return false
	}
	var undecided sample.Span
	if t.front != nil && t.front.guard.Failure == nil && t.until == sample.Forever {
		steady, goesOn := t.front.stages.SteadilyHeard()
		t.staleThrough = max(t.staleThrough, t.lateSwitches[len(t.lateSwitches)-1].To)
		if t.lateSwitches = t.lateSwitches.Minus(sample.Spans{}.Add(steady)); goesOn {
			undecided = sample.Span{From: max(steady.From, steady.To), To: sample.Forever}
		}
	}
	rest := t.lateSwitches.Minus(sample.Spans{}.Add(undecided))
	if t.lateSwitches = t.lateSwitches.Clip(undecided); len(rest) > 0 {
		t.distrust(rest...)
	}
	return len(rest) > 0
}
