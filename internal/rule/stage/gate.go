package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// gate is a rule's "only while" for one turbine, exact to the sample. It answers for
// any time in the stretch that it last advanced over.
//
// The gate of a merged feeder or farm has members instead. It closes at each tick
// at which none of them is open.
type gate struct {
	terms   []*term
	members []*gate

	opened   sample.Time // The end of the last closure before this stretch.
	closures []closure   // Those whose end was learnt in this stretch.
	closes   sample.Time // The start of a closure with no end yet.
}

// closure is the time from one instant up to but not including another.
type closure struct{ from, to sample.Time }

// term is one condition of a gate.
type term struct {
	*reader
	plan  *plan.Gate
	gate  *gate
	until []sample.Time // When each sensor fails, or failed, unless another sample comes.
}

func newGate(l *layout, turbine int) *gate {
	g := &gate{opened: never, closes: never}
	for i := range l.cond.While {
		c := &term{plan: &l.cond.While[i], gate: g}
		c.reader = l.newReader(l.sensors(turbine, c.plan.Sensors), c.plan.Sensors)
		c.sink, c.until = c, filled(max(1, len(c.keys)), never) // A turbine without the sensor never passes.
		c.inOrder = c.plan.Within > 0
		g.terms = append(g.terms, c)
	}
	return g
}

func (g *gate) advance(to sample.Time) {
	for _, c := range g.closures {
		g.opened = max(g.opened, c.to)
	}
	g.closures, g.closes = g.closures[:0], sample.Forever
	for _, c := range g.terms {
		c.drain(to)
		g.closes = min(g.closes, c.ends())
	}
}

// ends returns when the term fails, or failed, unless another sample comes.
func (c *term) ends() sample.Time {
	if c.plan.Within > 0 {
		return slices.Max(c.until)
	}
	return slices.Min(c.until)
}

// tick updates a gate that has members.
func (g *gate) tick(t sample.Time) {
	for _, m := range g.members {
		if m.openSince(t) <= t {
			return
		}
	}
	g.opened = t + 1
}

// openSince returns when the gate opened: later than t if it is closed at t.
func (g *gate) openSince(t sample.Time) sample.Time {
	if t >= g.closes {
		return sample.Forever
	}
	since := g.opened
	for _, c := range g.closures {
		if c.from <= t {
			since = max(since, c.to)
		}
	}
	return since
}

func (c *term) add(t sample.Time, column int, values []float64, _ bool) {
	if c.plan.Within > 0 {
		c.addWithin(t, column, values)
		return
	}
	for i, v := range values {
		until := &c.until[column+i]
		if !c.passes(column+i, v) {
			*until = min(*until, t)
			continue
		}
		if t > *until {
			c.gate.closures = append(c.gate.closures, closure{*until, t + c.plan.For})
		}
		*until = t + c.stale[column+i]
	}
}

func (c *term) passes(column int, v float64) bool {
	return known(v) && c.plan.Passes(c.keys[column].Kind, v)
}

// blind reports whether the gate is closed for want of data. Call it only for the
// end of the last stretch.
func (g *gate) blind(t sample.Time) bool {
	for _, c := range g.terms {
		for column := range c.keys {
			if !known(c.fresh(column, t)) {
				return true
			}
		}
	}
	return len(g.members) > 0 && g.opened > t
}
