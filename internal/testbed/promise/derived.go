package promise

import (
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
)

// checkDerived checks that an alert's download has each stage's outputs or lists them as
// missing, and recomputes each output from the samples of the step before in that download.
func (c *checker) checkDerived(subject any, a *alert, d *download) {
	p, stages := d.Picture, c.stages(a)
	for _, stream := range stages {
		due := sample.Spans{a.window()}
		for _, listed := range p.Derived {
			if listed.Stream == stream {
				due = due.Add(spanOf(listed.Span))
			}
		}
		spacing := c.on(a.rule, a.Farm).Spacing(stream.Step, stream.Key)
		c.checkStream(subject, p.Alert.State, p.Missing, stream, due, d.tracks[stream], func(after sample.Time) sample.Time { return (after/spacing + 1) * spacing })
	}
	for stream, ranges := range d.consumed {
		for _, r := range ranges {
			if !d.tracks[stream].hasRange(r) {
				c.broken(NoMissingCause, subject, "has outputs calculated from samples %d to %d of %v, and lacks some of them", r.First, r.Last, stream)
			}
		}
	}

	run := &oracle.Run{Rule: c.on(a.rule, a.Farm), Span: a.window()}
	for _, part := range p.Raw {
		run.Span = run.Span.Hull(spanOf(part.Span))
	}
	run.Read = func(step int, key api.Key) []oracle.Point {
		t := d.tracks[api.Stream{Step: step, Farm: a.Farm, Key: key}]
		if t == nil {
			return nil
		} else if step > 0 {
			return t.points
		}
		unread := sample.Spans{{From: 0, To: sample.Time(p.Provenance.DataFrom)}}
		for _, skip := range p.Provenance.Skips {
			if skip.Turbine == key.Turbine && skip.Kind == key.Kind {
				unread = unread.Add(spanOf(skip.Span))
			}
		}
		return slices.DeleteFunc(slices.Clone(t.points), func(p oracle.Point) bool { return unread.Meets(sample.Span{From: p.Time - 1, To: p.Time}) })
	}
	for stream, t := range d.tracks {
		if stream.Step == 0 || len(t.points) == 0 {
			continue
		}
		if !slices.Contains(stages, stream) {
			c.broken(NoMissingCause, subject, "has samples of %v, which its value does not come from", stream)
			continue
		}
		first := t.points[0].Time
		want := run.Outputs(stream.Step, stream.Key, sample.Span{From: first - 1, To: t.points[len(t.points)-1].Time})
		for _, got := range t.points {
			if v := want[(got.Time-first)/t.step].Value; !run.Agree(stream.Step, v, got.Value) {
				c.broken(NoMissingCause, subject, "has %v for %v at %s, and its causes there give %v", got.Value, stream, clock(got.Time), v)
			}
		}
		c.derived.Add(int64(len(t.points)))
		if stream.Step == len(run.Steps) && stream.Key == a.Key && !run.Silent() {
			c.checkValue(subject, a, p, t.points)
		}
	}
}

// checkValue checks that a record's last step gives the alert's value. Late input may change that
// value, and so each revision has its own. The record of an alert that was withdrawn must show both.
func (c *checker) checkValue(subject any, a *alert, p *api.Picture, outputs []oracle.Point) {
	i := sort.Search(len(outputs), func(i int) bool { return outputs[i].Time >= a.time() })
	if i == len(outputs) || outputs[i].Time != a.time() {
		return
	}
	given := outputs[i].Value
	same := func(v api.Float) bool { return float64(v) == given || math.IsNaN(float64(v)) && math.IsNaN(given) }
	recomputed, isLast := p.Provenance.RecomputedValue, p.Alert.Revision == a.picture.Alert.Revision
	showsBoth := recomputed != nil && same(*recomputed)
	listsMismatch := slices.ContainsFunc(p.Missing, func(m api.Missing) bool { return m.Reason == "value_mismatch" })
	switch {
	case !isLast && c.awaitsCause(a, p):
	case showsBoth && (a.Standing == api.Withdrawn || listsMismatch):
	case !same(p.Alert.Value):
		c.broken(NoMissingCause, subject, "has the value %v, and its last step has %v then", float64(p.Alert.Value), given)
	case isLast && !same(a.Value):
		c.broken(NoMissingCause, subject, "was last shown with the value %v, and its last step has %v then", float64(a.Value), given)
	}
}

// awaitsCause reports whether a partial record lists, as still to come, samples that the alert's value may depend on.
func (c *checker) awaitsCause(a *alert, p *api.Picture) bool {
	rule := c.on(a.rule, a.Farm)
	kinds, read := inputKinds(rule, a.Key), sample.Span{From: a.time() - rule.WarmUp(), To: a.time()}
	return slices.ContainsFunc(p.Missing, func(m api.Missing) bool {
		isInput := m.Stream.Step == 0 && m.Stream.Farm == a.Farm && slices.Contains(kinds, m.Stream.Kind)
		return m.Open && isInput && (rule.AcrossTurbines() || m.Stream.Turbine == a.Turbine) && !spanOf(m.Span).Clip(read).Empty()
	})
}
