package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// take merges the known values of each group's members.
type take struct {
	aggregate
	plan   *plan.Step
	picker *picker
	out    *stream
	inputs [][]int
	values []float64
	// absent is, by key, a fingerprint of the members that a total had to go without.
	absent []uint64

	filled    [2]*stream // The total with those members as low, and as high, as they could be. May be nil.
	low, high float64
}

func newTake(l *layout, step int, in, out *stream) *take {
	s := &l.cond.Steps[step]
	low, high := l.memberRange(step)
	return &take{
		aggregate: newAggregate(l, step), plan: s, picker: newPicker(s, in), out: out,
		inputs: l.levels[step].inputs, absent: make([]uint64, len(out.keys)), low: low, high: high,
	}
}

func (s *take) calculate(t sample.Time) {
	for key, inputs := range s.inputs {
		s.values, s.absent[key] = s.values[:0], 0
		missing := 0
		for place, i := range inputs {
			if v := s.picker.pick(i, t); known(v) {
				s.values = append(s.values, v)
			} else if in := s.picker.in; in.gates == nil || in.openSince(i, t) <= t || in.gates[i].blind(t) {
				s.absent[key] = mix(s.absent[key], uint64(place)+1)
				missing++
			}
		}
		s.out.value[key] = s.merge(s.values)
		s.fill(key, missing)
	}
}

func (s *take) merge(values []float64) float64 {
	if s.fn == plan.Spread {
		if len(values) < 2 {
			return unknown
		}
		if s.plan.Wraps {
			unroll(values)
		}
		return slices.Max(values) - slices.Min(values)
	}
	var p partial
	for _, v := range values {
		switch {
		case s.fn == plan.CountAbove && v > s.plan.Limit, s.fn == plan.CountBelow && v < s.plan.Limit:
			v = 1
		case s.fn == plan.CountAbove, s.fn == plan.CountBelow:
			v = 0
		}
		s.add(&p, v)
	}
	return s.value(p)
}
