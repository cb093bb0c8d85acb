package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file has when people may be told that a fault has passed.

// seemsActive reports whether people were last told that an alert is active, by the ledger or by this task's notice.
func (t *task) seemsActive(f *finding, have *state.Alert) bool {
	shownEnded, shown := t.shown[f.id]
	if have == nil {
		return shown && !shownEnded
	}
	return have.Ended == 0 && !shownEnded
}

// mayEnd reports whether the farm can know that an alert's fault had passed by its end. It can't
// while input that bears on that has changed since the front read it, or is awaited.
func (t *task) mayEnd(farm *state.State, f *finding) bool {
	return !t.outdated(t.bearsOn(f.Ended, f.Ended)) && (!t.awaitsEdges(f) || t.hasSuccessor(farm, f))
}

// awaitsEdges reports whether edges that are away may have input that takes an end back.
// They may never return, so that is waited for only while it is within the rule's look-back.
func (t *task) awaitsEdges(f *finding) bool {
	counts := slices.ContainsFunc(t.condition().Tests, func(test plan.Test) bool { return test.Times > 0 })
	if t.testsOnlySilence() && !counts {
		return false // What they have heard can only end it sooner.
	}
	isAway := func(hole series.Hole) bool { return hole.Open && series.LostByFarm(hole.Reason) }
	through := t.front.holes.through(t.condition().Ending(sample.Span{From: f.Time, To: f.Ended}), isAway)
	return through > t.front.done-t.warmUp
}

// hasSuccessor reports whether a later episode of an alert's key is confirmed, or shows in its place that the fault is there.
func (t *task) hasSuccessor(farm *state.State, f *finding) bool {
	for _, dated := range slices.Backward(farm.Tasks[t.slot].Alerts) {
		if dated.Time < f.Ended || dated.Time <= f.Time {
			break
		}
		if next := farm.Alerts[dated.ID]; next.Key == f.Key && (next.Standing == records.Confirmed || next.Cleared == 0) {
			return true
		}
	}
	return false
}

// mayReopen reports whether input that may yet come could take back an alert's end. An end rests on a whole
// clear time of samples, so only a window or a count that reaches into a hole can be overturned.
func (r *run) mayReopen(f *finding, ended sample.Time) bool {
	if len(r.holes) == 0 || r.testsOnlySilence() {
		return false
	}
	return r.holes.through(r.causesOfEnd(f, ended), func(hole series.Hole) bool { return r.givesUp(hole) != 0 }) != 0
}

// endsByGuess reports whether an end rests on a sample that may have been misread. Only a wrong alias bears on a silence's.
func (r *run) endsByGuess(f *finding, ended sample.Time) bool {
	for g, caveats := range r.timings {
		isGuess := func(c records.Caveat) bool {
			return c.Unsure == records.AliasUnconfirmed || c.Unsure.IsGuess() && !r.testsOnlySilence()
		}
		causes := r.causesOfEnd(f, ended)
		if causes.From--; r.restsOn(f.Key, g.Kind) && slices.ContainsFunc(caveats.Within(causes), isGuess) {
			return true
		}
	}
	return false
}

// causesOfEnd returns the clear time, and what its windows and counts reach back to.
func (r *run) causesOfEnd(f *finding, ended sample.Time) sample.Span {
	c, counted := r.condition(), sample.Time(0)
	for _, test := range c.Tests {
		counted = max(counted, test.Within)
	}
	bearing := c.Ending(sample.Span{From: f.Time, To: ended})
	bearing.From = max(bearing.From, ended-c.Clear.For-counted-c.LookBack())
	return bearing
}

func (s *spec) testsOnlySilence() bool {
	isOther := func(test plan.Test) bool { return test.Check != plan.Silent }
	return !slices.ContainsFunc(s.condition().Tests, isOther) && len(s.condition().While) == 0
}
