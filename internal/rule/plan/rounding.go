package plan

import (
	"math"
	"slices"
)

// ExactFrom is the size from which numbers are taken as exact. A float32 has no digit left for their fractions.
const ExactFrom = 1e6

// Readings returns the lowest and the highest sample that is at a limit. A source may send that number as a float32.
func Readings(limit float64) (low, high float64) {
	if math.Abs(limit) >= ExactFrom {
		return limit, limit
	}
	narrow := float64(float32(limit))
	return min(limit, narrow), max(limit, narrow)
}

// AllowForRounding makes gates and counts take a value that is at their limit as such. Those decide
// outputs, which a record must give again by the plan that it stores, so the plan itself says it.
func (c *Condition) AllowForRounding() {
	for i := range c.While {
		if g := &c.While[i]; g.Inclusive {
			g.Low, _ = Readings(g.Low)
			_, g.High = Readings(g.High)
		} else {
			_, g.Low = Readings(g.Low)
			g.High, _ = Readings(g.High)
		}
	}
	for i := range c.Steps {
		switch s := &c.Steps[i]; {
		case i > 0:
			s.Rounds = s.Counts()
		case s.Func == CountAbove:
			_, s.Limit = Readings(s.Limit)
		case s.Func == CountBelow:
			s.Limit, _ = Readings(s.Limit)
		}
	}
}

// Counts reports whether the step counts the values beyond a limit.
func (s *Step) Counts() bool { return s.Func == CountAbove || s.Func == CountBelow }

// Cancels reports whether the value after so many steps can be far smaller than the samples behind it.
func (c *Condition) Cancels(steps int) bool {
	return slices.ContainsFunc(c.Steps[:steps], func(s Step) bool { return s.Cancels() })
}

// Cancels is the same for one step.
func (s *Step) Cancels() bool {
	return s.Func == "" || s.Func == Total || s.Func == Spread || s.Func == StdDev || s.Wraps
}
