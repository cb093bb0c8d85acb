package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// A rule may have no value because of what its rows say: a closed gate, a counter's reset, an import taken away. That disproves an alert.
// Or rows are absent, which may have gone with their disks, and prove nothing. To tell which, it is calculated with stand-ins for those.

// unproven returns, by key, those of some alerts that lack a value in the job's lines only for want of rows.
func (j Job) unproven(raised []Alert, lines []Line) (map[plan.Key][]Alert, error) {
	hasValueIn := func(lines []Line) func(Alert) bool {
		byKey := map[plan.Key]*Line{}
		for _, l := range lines {
			byKey[l.Key] = &l
		}
		return func(a Alert) bool { return byKey[a.Key] != nil && isKnown(byKey[a.Key].live(int(a.Period-j.From))) }
	}
	byKey := map[plan.Key][]Alert{}
	if raised = slices.DeleteFunc(slices.Clone(raised), hasValueIn(lines)); len(raised) == 0 {
		return byKey, nil
	}
	j.standsIn = true
	lines, err := j.Calculate()
	couldHaveValue := hasValueIn(lines)
	for _, a := range raised {
		if couldHaveValue(a) {
			byKey[a.Key] = append(byKey[a.Key], a)
		}
	}
	return byKey, err
}

// standIn fills the open periods that have no row with values of which no step makes an unknown one: they differ, and lie within any power curve.
func (in *input) standIn(lines []Line, hasRow []bool) {
	for _, l := range lines {
		counted := math.NaN()
		for at, v := range l.Values {
			switch {
			case isKnown(v):
				counted = v
			case hasRow[at] || in.gateOf(l.Key)[at].isClosed():
			case in.Catalog.Kinds[l.Key.Kind].Class != catalog.Counter:
				l.Values[at] = 10 + 1/float64(at+l.Key.Turbine+int(l.Key.Kind)+l.Key.Sensor)
			case isKnown(counted): // A counter must not fall.
				l.Values[at] = counted
			default:
				l.Values[at] = float64(at - len(hasRow))
			}
		}
	}
}
