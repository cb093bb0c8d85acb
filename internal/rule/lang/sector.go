package lang

import "math"

// onScale returns a sector's limits as a direction's sensor would give them. It reports whether
// either lay beyond the scale, so that the sector as typed stops at the scale's end.
func (v *value) onScale(low, high float64) (from, to float64, beyond bool) {
	const turn = 360
	start := 0.0
	if v.reach.known() && v.reach.low < 0 {
		start = -turn / 2
	}
	scale := interval{start, start + turn}
	if !v.wraps || scale.has(low) && scale.has(high) || math.Abs(high-low) >= turn {
		return low, high, false
	}
	wrap := func(x float64) float64 { return rounded(x-turn*math.Floor((x-start)/turn), exactDigits) }
	return wrap(low), wrap(high), true
}

const beyondScale = "A limit here lies beyond the direction's scale, and no reading does, so part of that sector would be missed. Did you mean '%s'?"
