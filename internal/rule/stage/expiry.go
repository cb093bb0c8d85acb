package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// standsFor is how long after it was last given a report-on-change value is still restated to the tests.
// By then its source's restatement is overdue.
const standsFor = plan.Stale / 2

// changeLasts is how long such a value counts as changing: one sample at 1 kHz.
const changeLasts = sample.Millisecond

// expiries restates a report-on-change value to the tests at each instant when its gate opens or one of its timers runs out.
// So they find what they would if it were sampled without a pause.
type expiries struct {
	// No "for" up to after is judged, and no other instant up to allAfter.
	after, allAfter sample.Time
	onChange        []bool     // By column.
	standing        []standing // By column.
	inOrder         bool       // As the source's.
	pending         []expiry   // At most one for a column.
}

// standing is a column's last value, also behind a closed gate, when that was given, and the last instant that has been dealt with.
type standing struct {
	value       float64
	given, seen sample.Time
}

// expiry is when a column is next to be restated.
type expiry struct {
	column int
	at     sample.Time
}

// newExpiries returns nil unless some test is of a raw report-on-change value.
func newExpiries(t *Task) *expiries {
	if len(t.cond.Steps) > 0 || !slices.ContainsFunc(t.cond.Tests, func(test plan.Test) bool { return test.Check != plan.Silent }) {
		return nil
	}
	e := &expiries{after: never, allAfter: never, inOrder: t.source.inOrder}
	for _, key := range t.source.keys {
		e.onChange = append(e.onChange, t.cat.Kinds[key.Kind].OnChange)
	}
	if !slices.Contains(e.onChange, true) {
		return nil
	}
	e.standing = filled(len(e.onChange), standing{unknown, never, never})
	return e
}

// ExpireAfter says that up to one time a "for" was met only at a sample or its source's restatement, as before release 0.3.0,
// and that up to another the same went for gates and the other timers, as before 0.5.0. Call it before the first Advance.
func (t *Task) ExpireAfter(holds, others sample.Time) {
	if e := t.detector.expiries; e != nil {
		e.after, e.allAfter = holds, max(holds, others)
	}
}

// addHeld is add for a detector that has expiries.
func (d *detector) addHeld(t sample.Time, column int, values []float64, restated bool) {
	if d.expiries.inOrder {
		d.expire(t-1, 0, len(d.instances))
	} else {
		d.expire(t-1, column, column+len(values))
	}
	d.take(t, column, values, restated)
	for i, v := range values {
		if d.expiries.onChange[column+i] {
			d.expiries.standing[column+i], d.instances[column+i].age = standing{v, t, t}, 0
			d.await(column + i)
		}
	}
}

// awaitGates takes account of the openings that gates have just learnt of.
func (d *detector) awaitGates() {
	if d == nil || d.expiries == nil {
		return
	}
	for column, g := range d.in.gates {
		if len(g.closures) > 0 && d.expiries.onChange[column] {
			d.await(column)
		}
	}
}

// await notes when a column is next to be restated, if its value still stands then.
func (d *detector) await(column int) {
	e, m := d.expiries, &d.instances[column]
	e.pending = slices.DeleteFunc(e.pending, func(x expiry) bool { return x.column == column })
	s, next := e.standing[column], sample.Forever
	due := func(applies bool, at, after sample.Time) {
		if applies && at > max(s.seen, after) {
			next = min(next, at)
		}
	}
	if d.in.gates != nil {
		due(true, d.in.gates[column].opened, e.allAfter)
		for _, c := range d.in.gates[column].closures {
			due(true, c.to, e.allAfter)
		}
	}
	if ending := &d.cond.Clear; m.verdict != 0 {
		due(m.recovered.on, m.recovered.since+ending.For, e.allAfter)
		due(m.moving.on, m.moving.since+ending.For, e.allAfter)
		due(!m.away && ending.TooSoon(0), m.left+plan.ChatterGap, e.allAfter)
		for i := range d.cond.Tests {
			test, timer := &d.cond.Tests[i], column*len(d.cond.Tests)+i
			due(d.holds[timer].on, d.holds[timer].since+test.For, e.after)
			due(test.Check == plan.Changes, m.changed+changeLasts, e.allAfter)
			if test.Times > 0 && len(d.tallies[timer].starts) == test.Times {
				due(true, d.tallies[timer].starts[0]+test.Within+1, e.allAfter)
			}
		}
	}
	if known(s.value) && next <= s.given+standsFor {
		e.pending = append(e.pending, expiry{column, next})
	}
}

// expire restates the columns from lo up to hi, by rising time, at their expiries up to some time.
func (d *detector) expire(through sample.Time, lo, hi int) {
	for e := d.expiries; ; {
		first := -1
		for i, x := range e.pending {
			if lo <= x.column && x.column < hi && x.at <= through && (first < 0 || x.at < e.pending[first].at) {
				first = i
			}
		}
		if first < 0 {
			return
		}
		x := e.pending[first]
		s, isNew := &e.standing[x.column], x.at > e.allAfter
		if m := &d.instances[x.column]; x.at > m.at && (d.current(x.column, x.at) != 0 || isNew && d.in.openSince(x.column, x.at) == x.at) {
			if d.take(x.at, x.column, []float64{s.value}, true); isNew {
				m.age = x.at - s.given
			}
		}
		s.seen = x.at
		d.await(x.column)
	}
}
