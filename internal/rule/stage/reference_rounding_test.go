package stage_test

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// past returns how far a tested value at t is above a limit, or zero if it is at that limit.
func (r *reference) past(key plan.Key, t sample.Time, v, limit float64) float64 {
	apart, steps := math.Abs(v-limit), len(r.c.Steps)
	switch narrow := float64(float32(limit)); {
	case steps == 0 && min(limit, narrow) <= v && v <= max(limit, narrow):
		return 0
	case steps == 0 || !(apart <= (math.Abs(limit)+1)/1000):
		return v - limit
	}
	size := r.size(steps, key, t)
	if apart <= 0x1p-40*size || apart <= math.Abs(limit)/1000 && (math.IsNaN(size) || apart <= 0x1p-24*size) {
		return 0
	}
	return v - limit
}

// size is that of a value after some steps, by the table under "At a limit". It is NaN where the thousandth alone decides.
func (r *reference) size(steps int, key plan.Key, t sample.Time) float64 {
	valueOf := func(steps int, key plan.Key) float64 {
		return r.gated(&operands{in: r.inputs[steps], step: steps}, key, t)
	}
	keepsSize := func(s plan.Step) bool {
		return !s.Wraps && slices.Contains([]plan.Func{plan.Mean, plan.Max, plan.Min, plan.Peak, plan.RMS, plan.CountAbove, plan.CountBelow}, s.Func)
	}
	own := math.Abs(valueOf(steps, key))
	if math.IsNaN(own) || !slices.ContainsFunc(r.c.Steps[:steps], func(s plan.Step) bool { return !keepsSize(s) }) {
		return own
	}
	s := r.c.Steps[steps-1]
	var members []float64
	for _, k := range r.keys(steps - 1) {
		if r.widen(k, s.Group) == key && !math.IsNaN(valueOf(steps-1, k)) {
			members = append(members, r.size(steps-1, k, t))
		}
	}
	switch {
	case s.Func == plan.CountAbove || s.Func == plan.CountBelow:
		return own
	case s.Percent:
		return 2*own + 200
	case s.Wraps:
		return perWindow(s, 720)
	case members == nil:
		return nan
	case s.Func == "":
		return perWindow(s, 2*(members[0]+math.Abs(s.Shift))) + own
	case s.Func == plan.Total:
		return max(own, apply(&s, members))
	case s.Func == plan.Spread:
		return 2 * slices.Max(members)
	}
	return max(own, slices.Max(members))
}
