package ontrends

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/trend"
)

const radiansPerDegree = math.Pi / 180

// sums is what a rolling step keeps of some periods. a and b add up values and squares, or sines and cosines.
type sums struct{ periods, values, a, b, low, high float64 }

var noSums = sums{low: math.Inf(1), high: math.Inf(-1)}

func (s sums) plus(o sums) sums {
	return sums{s.periods + o.periods, s.values + o.values, s.a + o.a, s.b + o.b, min(s.low, o.low), max(s.high, o.high)}
}

// window is a function over the last periods, of which some share must have values.
type window struct {
	fn             plan.Func
	length         int
	share          float64
	isRound, signs bool // It averages directions, which run from -180 to 180.
}

// LeastShare is that of a window's periods which must have values. "only while" may well leave out most.
func LeastShare(c *plan.Condition) float64 {
	if len(c.While) > 0 {
		return 0.1
	}
	return 0.5
}

func (j *Job) windowOf(step int, length trend.Period) window {
	s := &j.Steps[step]
	isRound := s.Wraps && (s.Func == plan.Mean || s.Func == plan.StdDev)
	return window{s.Func, int(length), LeastShare(j.Condition), isRound, stage.IsSigned(j.Condition, j.Catalog, step)}
}

// over cuts time into blocks as long as the window, counted from the epoch. Each window is then the end of one and the start of the next.
func (w window) over(members []Line, from trend.Period) []float64 {
	out := make([]float64, len(members[0].Values))
	periods := make([]sums, len(out))
	for at := range periods {
		periods[at] = w.sumsAt(members, at)
	}
	place := func(at int) int { return ((int(from)+at)%w.length + w.length) % w.length }
	rests := slices.Clone(periods)
	for at := len(rests) - 2; at >= 0; at-- {
		if place(at+1) != 0 {
			rests[at] = rests[at].plus(rests[at+1])
		}
	}
	start := noSums
	for at := range out {
		if place(at) == 0 {
			start = noSums
		}
		start = start.plus(periods[at])
		switch first := at + 1 - w.length; {
		case first < 0:
			out[at] = math.NaN()
		case place(first) == 0:
			out[at] = w.of(start)
		default:
			out[at] = w.of(rests[first].plus(start))
		}
	}
	return out
}

func (w window) sumsAt(members []Line, at int) sums {
	all := noSums
	for _, m := range members {
		v, deviation := m.Values[at], 0.0
		if !isKnown(v) {
			continue
		}
		if m.deviations != nil {
			deviation = m.deviations[at]
		}
		one := sums{0, 1, v, float64(v*v) + float64(deviation*deviation), v, v}
		if w.isRound {
			sin, cos := stage.UnitVector(v)
			length := 1 - float64(float64(deviation*deviation)*(radiansPerDegree*radiansPerDegree/2))
			one.a, one.b = float64(sin*length), float64(cos*length)
		}
		all = all.plus(one)
		all.periods = 1
	}
	return all
}

func (w window) of(s sums) float64 {
	a, b := s.a/s.values, s.b/s.values
	length := math.Sqrt(float64(a*a) + float64(b*b))
	switch {
	case s.periods < w.share*float64(w.length), w.isRound && w.fn == plan.Mean && length < 1e-9:
		return math.NaN()
	case w.isRound && w.fn == plan.Mean:
		return stage.Bearing(a, b, w.signs)
	case w.isRound:
		return math.Sqrt(max(0, 2*(1-length))) / radiansPerDegree
	}
	switch w.fn {
	case plan.Max:
		return s.high
	case plan.Min:
		return s.low
	case plan.Peak:
		return max(s.high, -s.low)
	case plan.RMS:
		return math.Sqrt(b)
	case plan.StdDev:
		return math.Sqrt(max(0, b-float64(a*a)))
	}
	return a
}
