package records

import (
	"bytes"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// HasCondition reports whether a rule's condition, as it is stored, is that of a plan.
func (r *Rule) HasCondition(p *plan.Plan) bool {
	return bytes.Equal(Marshal(&r.Plan.Condition), Marshal(&p.Condition))
}
