package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A plain limit must not wait after a failover while its rule's other test reads a day. So that front starts with only what
// its brief tests need. The long ones then count too little, which raises nothing, until a review of it all takes its place.

// briefWarmUp is the longest that is always read at once.
const briefWarmUp = 3 * sample.Minute

// firstWarmUp returns how much a new front reads before its time, given the alerts that stand.
func (t *task) firstWarmUp(since sample.Time, believed []*finding) sample.Time {
	brief := *t.condition()
	brief.Tests = slices.DeleteFunc(slices.Clone(brief.Tests), func(test plan.Test) bool { return test.For+test.Within > sample.Minute })
	// With less of the past, a code seems new, a sensor seems silent, and an episode may seem over.
	couldRaiseMore := t.testsSilence || t.testsCodes() || slices.ContainsFunc(believed, func(f *finding) bool { return f.Ended == 0 || f.Ended > since })
	isLong := min(t.warmUp, since-t.began) > briefWarmUp
	if !isLong || couldRaiseMore || t.prefix != nil || t.until != sample.Forever || len(brief.Tests) == 0 || brief.WarmUp() > briefWarmUp {
		return t.warmUp
	}
	return brief.WarmUp()
}
