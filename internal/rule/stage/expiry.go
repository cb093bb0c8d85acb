package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// standsFor is how long after it was last given a report-on-change value can still see a "for" out.
// By then its restatement is overdue.
const standsFor = plan.Stale / 2

// expiries restates a report-on-change value to the tests at the instant when one's "for" runs out.
// Otherwise a fault that ends before its next restatement would be missed.
type expiries struct {
	after    sample.Time // No earlier one is judged.
	onChange []bool      // By column.
	inOrder  bool        // As the source's.
	pending  []expiry    // At most one for a column.
}

// expiry is when a column's next hold runs out, and the last time at which its value stands.
type expiry struct {
	column    int
	at, until sample.Time
}

// newExpiries returns nil unless some test holds a raw report-on-change value for a time.
func newExpiries(t *Task) *expiries {
	isTimed := func(test plan.Test) bool { return test.For > 0 && (test.HasLimit() || test.Check == plan.Is) }
	if len(t.cond.Steps) > 0 || !slices.ContainsFunc(t.cond.Tests, isTimed) {
		return nil
	}
	e := &expiries{after: never, inOrder: t.source.inOrder}
	for _, key := range t.source.keys {
		e.onChange = append(e.onChange, t.cat.Kinds[key.Kind].OnChange)
	}
	if !slices.Contains(e.onChange, true) {
		return nil
	}
	return e
}

// ExpireAfter says that up to some time a "for" was met only at a sample or a restatement, as before release 0.3.0.
// Call it before the first Advance.
func (t *Task) ExpireAfter(at sample.Time) {
	if e := t.detector.expiries; e != nil {
		e.after = at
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
	for i := range values {
		d.await(column+i, t+standsFor)
	}
}

// await notes when a column's next hold runs out, if that is by some time.
func (d *detector) await(column int, until sample.Time) {
	e, m := d.expiries, &d.instances[column]
	if !e.onChange[column] {
		return
	}
	e.pending = slices.DeleteFunc(e.pending, func(x expiry) bool { return x.column == column })
	next := sample.Forever
	for i, test := range d.cond.Tests {
		held := d.holds[column*len(d.cond.Tests)+i]
		if at := held.since + test.For; held.on && at > max(m.at, e.after) {
			next = min(next, at)
		}
	}
	if m.verdict != 0 && next <= until {
		e.pending = append(e.pending, expiry{column, next, until})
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
		e.pending = slices.Delete(e.pending, first, first+1)
		if d.current(x.column, x.at) != 0 {
			d.take(x.at, x.column, []float64{d.instances[x.column].value}, true)
			d.await(x.column, x.until)
		}
	}
}
