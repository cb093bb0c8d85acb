package stage

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// picker chooses the sample that stands for a sensor in one output. That is its
// latest, unless several came since the last output: a spike must not fall between two.
type picker struct {
	in     *stream
	prefer preference
	wraps  bool
	picked []float64 // Nil if the input has exactly one sample for each output.
	before []float64 // The latest values at the last output.
}

type preference int

const (
	farthest preference = iota // From the value at the last output.
	higher
	lower
)

func preferenceOf(s *plan.Step) preference {
	switch s.Func {
	case plan.Max, plan.CountAbove:
		return higher
	case plan.Min, plan.CountBelow:
		return lower
	}
	return farthest
}

func newPicker(s *plan.Step, in *stream) *picker {
	p := &picker{in: in, prefer: preferenceOf(s), wraps: s.Wraps}
	if in.at != nil {
		p.picked, p.before, in.sink = filled(len(in.keys), unknown), filled(len(in.keys), unknown), p
	}
	return p
}

func (p *picker) add(t sample.Time, column int, values []float64, restated bool) {
	if restated {
		return
	}
	for i, v := range values {
		i += column
		if known(v) && p.in.openSince(i, t) <= t && !(known(p.picked[i]) && p.beats(p.picked[i], v, p.before[i])) {
			p.picked[i] = v
		}
	}
}

// beats reports whether a is strictly better than b.
func (p *picker) beats(a, b, before float64) bool {
	switch p.prefer {
	case higher:
		return a > b
	case lower:
		return a < b
	}
	return math.Abs(subtract(a, before, p.wraps)) > math.Abs(subtract(b, before, p.wraps))
}

// pick returns a column's value for the output at t. Call it once for each output.
func (p *picker) pick(column int, t sample.Time) float64 {
	if p.picked == nil {
		return p.in.latest(column, t)
	}
	v := p.picked[column]
	p.picked[column], p.before[column] = unknown, p.in.fresh(column, t)
	switch {
	case p.in.openSince(column, t) > t:
		return unknown
	case known(v):
		return v
	}
	return p.before[column]
}
