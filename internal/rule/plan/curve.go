package plan

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
)

// Curve is the power that some turbines should give, in the units of the rule's sensors.
type Curve struct {
	// Turbines lists those of each farm, rising. Nil means all.
	Turbines map[int][]int `cbor:",omitempty"`
	Points   []catalog.CurvePoint
}

// CurveOf returns a turbine's power curve, or nil.
func (s *Step) CurveOf(farm, turbine int) []catalog.CurvePoint {
	for _, c := range s.Curves {
		if c.Turbines == nil || slices.Contains(c.Turbines[farm], turbine) {
			return c.Points
		}
	}
	return nil
}
