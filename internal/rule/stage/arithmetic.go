package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

// This is the steps' arithmetic that rules on trends share.

// Subtract returns a less b, the short way round if they are directions.
func Subtract(a, b float64, wraps bool) float64 { return subtract(a, b, wraps) }

// UnitVector returns that of a direction.
func UnitVector(degrees float64) (sin, cos float64) { return sincos(degrees) }

// Bearing returns the direction of a vector that is not zero.
func Bearing(sin, cos float64, signed bool) float64 { return bearing(sin, cos, signed) }

// IsSigned reports whether the directions that a step reads run from -180 to 180.
func IsSigned(c *plan.Condition, cat *catalog.Catalog, step int) bool {
	return (&layout{cond: c, cat: cat}).signed(step)
}

// Sort sorts values or, along the shortest arc that holds them, directions.
func Sort(values []float64, wraps bool) {
	if wraps && len(values) > 0 {
		unroll(values)
	} else {
		slices.Sort(values)
	}
}

// PowerAt returns what a curve gives at some wind, or NaN.
func PowerAt(points []catalog.CurvePoint, wind float64) float64 { return powerAt(points, wind) }
