package stage

import (
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// change gives the latest value less the one a window ago, or the rate of that.
type change struct {
	plan    *plan.Step
	in, out *stream
	ticks   int
	past    []float64 // By slot, then key.

	// A total that loses or regains a member has not changed by that member's value.
	absent, pastAbsent []uint64 // Nil unless the input is a total or a count.
}

func newChange(s *plan.Step, before calculator, in, out *stream) *change {
	c := &change{plan: s, in: in, out: out, ticks: int(s.Window / plan.Tick)}
	c.past = filled(c.ticks*len(in.keys), unknown)
	if total, ok := before.(*take); ok && total.plan.Adds() {
		c.absent, c.pastAbsent = total.absent, make([]uint64, len(c.past))
	}
	return c
}

func (c *change) calculate(t sample.Time) {
	row := slot(t, c.ticks) * len(c.in.keys)
	for key := range c.in.keys {
		now := c.in.latest(key, t)
		v := subtract(now, c.past[row+key], c.plan.Wraps)
		c.past[row+key] = now
		if c.plan.Op == plan.Rate {
			v *= float64(c.plan.Per) / float64(c.plan.Window)
		}
		if c.in.openSince(key, t) > t-c.plan.Window {
			v = unknown
		}
		if c.absent != nil && c.pastAbsent[row+key] != c.absent[key] {
			v, c.pastAbsent[row+key] = unknown, c.absent[key]
		}
		c.out.value[key] = v
	}
}

func (c *change) idle(span sample.Span) {
	for t := max(span.From, span.To-c.plan.Window) + plan.Tick; t <= span.To; t += plan.Tick {
		c.calculate(t)
	}
}
