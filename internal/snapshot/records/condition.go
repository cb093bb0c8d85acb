package records

import (
	"bytes"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// HasCondition reports whether a rule's condition, as it is stored, is that of a plan.
func (r *Rule) HasCondition(p *plan.Plan) bool {
	return bytes.Equal(Marshal(&r.Plan.Condition), Marshal(&p.Condition))
}

// RunsAs is HasCondition, but also takes the form of the plan that a rule has until headquarters' upgrade is final.
func (r *Rule) RunsAs(p *plan.Plan, cat *catalog.Catalog) bool {
	earlier, differs := p.BeforeRelease6(cat)
	return r.HasCondition(p) || differs && r.HasCondition(&earlier)
}
