package stage

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are the reasons in a rule's coverage for which missing members hold its tests back.
const (
	AwaitsMember   = "part of the group has had no value since its alert was raised, so the alert can't clear by itself"
	MembersChanged = "part of the group has just lost or regained its value"
)

// CompareKeys gives the order of the places in Members.
func CompareKeys(a, b plan.Key) int { return compareKeys(a, b) }

// Unknown returns the members that have no value.
func Unknown(values []float64) (absent Members) {
	for place, v := range values {
		if !known(v) {
			absent = absent.with(place)
		}
	}
	return absent
}

// Exceeds reports whether it has a member that another set lacks.
func (m Members) Exceeds(other Members) bool {
	for place := range 8 * len(m) {
		if m.has(place) && !other.has(place) {
			return true
		}
	}
	return false
}

// Jumps follows those of one alert key's merge, for a rule that has no task.
type Jumps struct{ roll *roll }

// NewJumps begins with the members' first values. The rule's Merge must be a step.
func NewJumps(c *plan.Condition, cat *catalog.Catalog, members []plan.Key, values []float64) Jumps {
	var merge *take
	if step := c.Merge(); c.Steps[step].Op == plan.Take {
		merge = &take{aggregate: newAggregate(&layout{cond: c, cat: cat}, step), plan: &c.Steps[step]}
	}
	r := rollOf(c, &stream{keys: members}, merge, 1, func(plan.Key) int { return 0 })
	for column := range copy(r.now, values) {
		if known(values[column]) {
			r.since[column] = never
		}
	}
	return Jumps{r}
}

// Call takes the members' next values.
func (j Jumps) Call(t sample.Time, values []float64) {
	j.roll.in.value = values
	j.roll.call(t)
}

// Doubt reports whether the jumps could put a value on either side of a test's limit.
func (j Jumps) Doubt(test *plan.Test, t sample.Time, v float64) bool {
	over, under := j.roll.doubt(test, 0, t)
	return straddles(test, v-over, v+under)
}
