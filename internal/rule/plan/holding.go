package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
)

// Holds reports whether the rule has a step that Holds. Only the first can: steps give an output at every tick.
func (c *Condition) Holds() bool { return len(c.Steps) > 0 && c.Steps[0].Holds }

// needsHolding reports whether a window could have samples, and still lack a value that is in force.
func (c *Condition) needsHolding(cat *catalog.Catalog, samplers []*catalog.Turbine) bool {
	if len(c.Steps) == 0 || c.Steps[0].Op != Rolling {
		return false
	}
	step := &c.Steps[0]
	return slices.ContainsFunc(c.Read, func(s Sensors) bool {
		return slices.ContainsFunc(samplers, func(t *catalog.Turbine) bool {
			return cat.Has(t, s.Kind) && (cat.Kinds[s.Kind].OnChange || step.Group != "" && max(Stale, 2*Interval(cat, t, s.Kind)) > step.Window)
		})
	})
}
