package stage

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Trace runs a condition again for some alert keys of one partition, and shows the values that it tests.
type Trace struct {
	task  *Task
	next  sink
	keyOf []plan.Key // By column.
	see   func(key plan.Key, member int, t sample.Time, value float64)
}

// NewTrace returns one that reads its input after from. It calls see for each value that is known while its gate is open,
// in rising time for each member of a key. Those are a live task's from LookBack after from.
func NewTrace(c *plan.Condition, cat *catalog.Catalog, farm int, keys []plan.Key, from sample.Time,
	see func(key plan.Key, member int, t sample.Time, value float64),
) *Trace {
	task := newTask(keyLayout(c, cat, farm, keys...), from)
	task.addDetector()
	d := task.detector
	trace := &Trace{task: task, next: d.in.sink, see: see}
	for _, key := range d.keyOf {
		trace.keyOf = append(trace.keyOf, d.episodes[key].Key)
	}
	if d.judging {
		d.in.sink = trace
	}
	return trace
}

func (r *Trace) add(t sample.Time, column int, values []float64, restated bool) {
	r.next.add(t, column, values, restated)
	for i, v := range values {
		if known(v) && r.task.detector.in.openSince(column+i, t) <= t {
			r.see(r.keyOf[column+i], column+i, t, v)
		}
	}
}

// Inputs is Task.Inputs.
func (r *Trace) Inputs() []sample.Group { return r.task.Inputs() }

// InputSensors is Task.InputSensors.
func (r *Trace) InputSensors(g sample.Group) map[int]sample.Time { return r.task.InputSensors(g) }

// FeedAll is Task.FeedAll.
func (r *Trace) FeedAll(turbine int, runs []byte, span sample.Span) {
	r.task.FeedAll(turbine, runs, span)
}

// Advance works through all input up to a time, which must have been fed.
func (r *Trace) Advance(to sample.Time) { r.task.Advance(to, nil) }

// Onset returns when a key began to meet a test of some severity, which it has just met at the time that Advance has reached.
// It is zero if no such test is met, or if one has been for longer than it asks. The trace must have begun a WarmUp earlier.
func (r *Trace) Onset(key plan.Key, severity plan.Severity) sample.Time {
	d, now, onset := r.task.detector, r.task.now, sample.Forever
	index, ok := d.index[key]
	if !ok {
		return 0
	}
	for i := range d.cond.Tests {
		test := &d.cond.Tests[i]
		if test.Severity != severity {
			continue
		}
		if began := d.metSince(index, i, now); began != sample.Forever && now-began <= test.For+test.Within+plan.StaleAfter(d.cond.Read)+plan.Tick {
			onset = min(onset, began)
		}
	}
	if onset == sample.Forever {
		return 0
	}
	return onset
}

// Meets reports whether some member of a key meets a test, at the time that Advance has reached.
// A change and a count are of instants, so for those it is enough that a value is being tested.
func (r *Trace) Meets(key plan.Key) bool { return r.task.meets(key) }

func (t *Task) meets(key plan.Key) bool {
	d := t.detector
	index, ok := d.index[key]
	return ok && slices.ContainsFunc(d.members[index], func(column int) bool {
		v := d.current(column, t.now)
		for i := range d.cond.Tests {
			if test := &d.cond.Tests[i]; v&(1<<i) != 0 || v != 0 && (test.Times > 0 || test.Check == plan.Changes) {
				return true
			}
		}
		return false
	})
}

// metSince returns when the timer began by which a key meets a test at t, or sample.Forever if it doesn't.
func (d *detector) metSince(key, i int, t sample.Time) sample.Time {
	test, first, last := &d.cond.Tests[i], sample.Forever, never
	for _, column := range d.members[key] {
		if d.current(column, t)&(1<<i) == 0 {
			continue
		}
		since, timer := d.instances[column].at, column*len(d.cond.Tests)+i
		switch {
		case test.Times > 0 && len(d.tallies[timer].starts) > 0:
			since = d.tallies[timer].starts[0]
		case test.Check == plan.Stuck:
			since = d.instances[column].changed
		case d.holds[timer].on:
			since = d.holds[timer].since
		}
		first, last = min(first, since), max(last, since)
	}
	if test.Check == plan.Stuck && last != never { // That needs every member.
		return last
	}
	return first
}
