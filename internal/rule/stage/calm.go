package stage

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Range is the lowest and the highest of some values.
type Range struct{ Low, High float64 }

// NoValues is the range of none.
func NoValues() Range { return Range{math.Inf(1), math.Inf(-1)} }

// AllValues is the range of any.
func AllValues() Range { return Range{math.Inf(-1), math.Inf(1)} }

// ValuesOf returns the range of a run's known values.
func ValuesOf(run *sample.Run) Range {
	values, _ := rangeOf(run)
	return values
}

// Hull returns the range of both one's values and the other's.
func (r Range) Hull(o Range) Range { return Range{min(r.Low, o.Low), max(r.High, o.High)} }

// Clip returns the part of it that lies within another.
func (r Range) Clip(o Range) Range { return Range{max(r.Low, o.Low), min(r.High, o.High)} }

// With returns the range that also has a sample's value, if that is known.
func (r Range) With(value float64, quality sample.Quality) Range {
	if r.Low <= value && value <= r.High || !known(finite(value)) || quality&(sample.Bad|sample.Uncertain) != 0 {
		return r
	}
	return r.Hull(Range{value, value})
}

// Covers reports whether another range lies within it.
func (r Range) Covers(o Range) bool { return r.Low <= o.Low && o.High <= r.High }

// rounding returns more than that moves any step's output of such values. It is safe if no sum of their squares overflows.
func (r Range) rounding() (slack float64, isSafe bool) {
	const share, largest = 1e-6, 1e100
	size := max(-r.Low, r.High)
	return float64(size * share), size <= largest
}

func (r Range) widened(by float64) Range { return Range{r.Low - by, r.High + by} }

// Calm tells from the range of a task's samples alone that it can give no event.
type Calm struct {
	steps     []plan.Step
	low, high float64
}

// Calm returns nil if no range could show that of the task's rule.
func (t *Task) Calm() *Calm {
	d := t.detector
	if t.relay != nil || d.silence != nil || !(d.low < d.high) {
		return nil
	}
	isOneGroup := !slices.ContainsFunc(t.source.inlets, func(in *inlet) bool { return in.group != t.source.inlets[0].group })
	for i := range t.cond.Steps {
		// Each group's range is tested by itself.
		if s := &t.cond.Steps[i]; !known(outputsOf(s, Range{}).High) || !isOneGroup && !staysWithin(s) {
			return nil
		}
	}
	return &Calm{t.cond.Steps, d.low, d.high}
}

// Holds reports whether the tested value stays inside every limit, if all samples in the rule's look-back are in a range.
func (c *Calm) Holds(r Range) bool {
	if r.Low > r.High {
		return true
	}
	for i := range c.steps {
		slack, isSafe := r.rounding()
		if !isSafe {
			return false
		}
		r = outputsOf(&c.steps[i], r.widened(slack))
	}
	return c.low < r.Low && r.High < c.high
}

func staysWithin(s *plan.Step) bool {
	return s.Func == plan.Mean || s.Func == plan.Max || s.Func == plan.Min
}

// outputsOf bounds a step's outputs by the range of its inputs. The bounds are unknown if that can't be done.
func outputsOf(s *plan.Step, in Range) Range {
	const least = 1e-100 // Its square doesn't underflow.
	switch width := in.High - in.Low; {
	case s.Wraps || s.Counter:
	case s.Op == plan.Change || s.Op == plan.Rate:
		return Range{-inUnit(s, width), inUnit(s, width)}
	case s.Op != plan.Take && s.Op != plan.Rolling:
	case staysWithin(s):
		return in
	case s.Func == plan.RMS || s.Func == plan.Peak:
		return Range{max(0, in.Low-least, -in.High-least), max(-in.Low, in.High, least)}
	case s.Func == plan.Spread:
		return Range{0, width}
	case s.Func == plan.StdDev:
		return Range{0, width / 2}
	}
	return Range{unknown, unknown}
}

// Uses reports whether the task tests a group's values, and whether its "only while" goes by them.
func (t *Task) Uses(g sample.Group) (tests, gates bool) {
	for _, in := range t.inlets[idOf(g)] {
		isRead := slices.Contains(t.source.inlets, in)
		tests, gates = tests || isRead, gates || !isRead
	}
	return tests, gates
}
