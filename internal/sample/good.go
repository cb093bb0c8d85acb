package sample

import "math"

// IsGood reports whether the value is finite, and its source has no doubt of it.
func (p Point) IsGood() bool {
	return p.Quality&(Bad|Uncertain) == 0 && !math.IsNaN(p.Value) && !math.IsInf(p.Value, 0)
}
