package records

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// StandIn is what some farms ran in place of a rule's plan, because their release could not run that.
// It belongs to its version of the rule for good, so a version has one meaning at each farm.
type StandIn struct {
	Farms []int
	Plan  plan.Plan
}

// HasStandIn reports whether a farm has a plan of its own.
func (r *Rule) HasStandIn(farm int) bool {
	return slices.ContainsFunc(r.StandIns, func(s StandIn) bool { return slices.Contains(s.Farms, farm) })
}

// At returns the rule as one farm runs it.
func (r *Rule) At(farm int) *Rule {
	if r.StandIns == nil {
		return r
	}
	out := *r
	out.StandIns = nil
	for _, standIn := range r.StandIns {
		if slices.Contains(standIn.Farms, farm) {
			out.Plan = standIn.Plan
		}
	}
	return &out
}

// At returns the configuration as one farm runs it.
func (c *Config) At(farm int) *Config {
	out := *c
	out.Rules = slices.Clone(c.Rules)
	for i := range out.Rules {
		out.Rules[i] = *c.Rules[i].At(farm)
	}
	return &out
}
