package records

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// Release counts the releases whose records differ in meaning: 1 is 0.1.0, 2 is 0.2.0 and 3 is 0.3.0.
// Machines tell one another theirs, and write nothing that a lower one would drop.
const Release = 3

// Level returns the Release of the farm that says hello.
func (h *Hello) Level() int {
	switch {
	case h.Release != 0:
		return h.Release
	case h.Marks:
		return 2
	}
	return 1
}

// RunsOn reports whether a farm of some Release keeps all that decides what the rule tests.
func (r *Rule) RunsOn(release int) bool {
	if r.Plan.Holds() {
		return release > 2
	}
	newTest := func(t plan.Test) bool { return t.Match != nil || t.Check == plan.Between }
	newGate := func(g plan.Gate) bool { return g.Mask != 0 || len(g.InByKind) > 0 }
	return release > 1 || !slices.ContainsFunc(r.Plan.Tests, newTest) && !slices.ContainsFunc(r.Plan.While, newGate)
}

// For leaves out the rules that a farm of some Release would take for other ones.
func (c *Config) For(release int) *Config {
	out := *c
	out.Rules = slices.DeleteFunc(slices.Clone(c.Rules), func(r Rule) bool { return !r.RunsOn(release) })
	return &out
}
