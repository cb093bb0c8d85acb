package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
)

// BeforeRelease6 returns the plan that release 0.5.0 makes of the same text, and reports whether that is another.
// Such a machine would drop the fields that it doesn't know, and so calculate what nobody else does.
func (p Plan) BeforeRelease6(cat *catalog.Catalog) (Plan, bool) {
	hasNewField := slices.ContainsFunc(p.Steps, func(s Step) bool { return s.SlowWind || s.AllowsForHoles })
	holdsForCurve := p.Holds() && slices.ContainsFunc(p.Steps, func(s Step) bool { return s.Curves != nil }) && !p.needsHolding(cat, p.Samplers(cat))
	if !hasNewField && !holdsForCurve {
		return p, false
	}
	p.Steps = slices.Clone(p.Steps)
	for i := range p.Steps {
		p.Steps[i].SlowWind, p.Steps[i].AllowsForHoles = false, false
	}
	p.Steps[0].Holds = p.Holds() && !holdsForCurve
	return p, true
}
