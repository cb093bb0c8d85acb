package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A term of "only within" holds while any of its sensors passes, and for a time after.

// addWithin is add for such a term. Its rows come in rising time across all sensors.
func (c *term) addWithin(t sample.Time, column int, values []float64) {
	for i, v := range values {
		until := &c.until[column+i]
		if !c.passes(column+i, v) {
			*until = min(*until, t+c.plan.Within)
			continue
		}
		if ended := c.ends(); t > ended {
			c.gate.closures = append(c.gate.closures, closure{ended, t})
		}
		*until = t + c.stale[column+i] + c.plan.Within
	}
}

// isOver reports whether the time of an "only within" has run out, as its sensors show.
// Call it only for the end of the last stretch.
func (g *gate) isOver(t sample.Time) bool {
	return slices.ContainsFunc(g.terms, func(c *term) bool { return c.plan.Within > 0 && t >= c.ends() && c.hasValue(t) }) ||
		slices.ContainsFunc(g.members, func(m *gate) bool { return m.isOver(t) })
}

func (c *term) hasValue(t sample.Time) bool {
	for column := range c.keys {
		if known(c.fresh(column, t)) {
			return true
		}
	}
	return false
}

// endWithItsEvent clears the episode of a key whose gate is closed, if its "only within" is over. The next event then has an alert of its own.
func (d *detector) endWithItsEvent(key int, t sample.Time) {
	e := &d.episodes[key]
	if e.Severity != 0 && t > e.Time && t >= e.lasts && !d.cond.Clear.Manual && d.gates[key].isOver(t) {
		d.emit(e, Cleared, t, 0)
		e.Severity, d.restless[key] = 0, sample.Forever
	}
}
