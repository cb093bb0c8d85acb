package stage

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// pair sets each value against the latest of a second sensor on the same turbine:
// "minus", "difference from", and "compare with" a sensor.
type pair struct {
	plan     *plan.Step
	picker   *picker
	out      *stream
	other    *reader
	partners []int // By key: a column of other, or -1.
}

func newPair(l *layout, s *plan.Step, in, out *stream) *pair {
	p := &pair{plan: s, picker: newPicker(s, in), out: out, partners: filled(len(in.keys), -1)}
	var others []plan.Key
	for column, key := range in.keys {
		if partner, ok := l.partner(key, s.Other); ok {
			if p.partners[column] = slices.Index(others, partner); p.partners[column] < 0 {
				p.partners[column], others = len(others), append(others, partner)
			}
		}
	}
	p.other = l.newReader(others, s.Other)
	return p
}

func (p *pair) calculate(t sample.Time) {
	for key, partner := range p.partners {
		other := unknown
		if partner >= 0 {
			other = p.other.fresh(partner, t)
		}
		if p.plan.Scale != 0 {
			other = float64(other * p.plan.Scale)
		}
		p.out.value[key] = contrast(p.plan, p.picker.pick(key, t), other+p.plan.Shift)
	}
}

// contrast sets a value against a reference, in the way that the step asks for.
func contrast(s *plan.Step, v, reference float64) float64 {
	v = subtract(v, reference, s.Wraps)
	if s.Op == plan.Difference {
		v = math.Abs(v)
	}
	if s.Percent {
		return float64(100*v) / math.Abs(reference)
	}
	return v
}
