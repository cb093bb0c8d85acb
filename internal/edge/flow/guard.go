package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// guard follows a range of each push for the readers that rest on that. Its channel's mutex guards it.
type guard struct {
	gauge *stage.Gauge // Nil for the range of all the group's values.
	// ranges has those of all pushes in the readers' longest settling time, by rising time.
	ranges []spanRange
	// safe lies within what each of those readers has seen.
	safe stage.Range
}

type spanRange struct {
	sample.Span
	stage.Range
}

// check takes a guard's next range, and rouses those who are not calm on it.
func (c *channel) check(g *guard, next spanRange) {
	g.note(next, c.settling+maxLead)
	c.rouseBeyond(g, next.Range)
}

func (c *channel) rouseBeyond(g *guard, values stage.Range) {
	if g.safe.Covers(values) {
		return
	}
	g.safe = stage.AllValues()
	for _, r := range c.readers {
		if r.guard != g {
			continue
		}
		if r.seen = r.seen.Hull(values); r.tests && !r.calm.Holds(r.seen) {
			c.rouse(r)
		} else {
			g.narrow(r.seen)
		}
	}
}

func (g *guard) narrow(to stage.Range) { g.safe = g.safe.Clip(to) }

func (g *guard) note(next spanRange, keep sample.Time) {
	if n := len(g.ranges); n > 0 && g.ranges[n-1].Span.Hull(next.Span).Len() <= chunkLength {
		last := &g.ranges[n-1]
		last.Span, last.Range = last.Span.Hull(next.Span), last.Range.Hull(next.Range)
		return
	}
	for len(g.ranges) > 0 && g.ranges[0].To < next.From-keep {
		g.ranges = g.ranges[1:]
	}
	g.ranges = append(g.ranges, next)
}

func (g *guard) valuesSince(since sample.Time) stage.Range {
	values := stage.NoValues()
	for _, past := range g.ranges {
		if past.To > since {
			values = values.Hull(past.Range)
		}
	}
	return values
}

// take has a reader rest on the guard, if it is calm on some values, and on all of the guard's since some time.
func (g *guard) take(r *reader, calm *stage.Calm, seen stage.Range, since sample.Time) bool {
	if seen = seen.Hull(g.valuesSince(since)); !r.tests {
		seen = stage.AllValues()
	} else if !calm.Holds(seen) {
		return false
	}
	r.guard, r.calm, r.seen = g, calm, seen
	g.narrow(seen)
	return true
}

// rest puts a reader under a guard, if its tape goes on from a cursor, and its task has been calm since some time.
// The range of the whole group costs least. If that won't do, the reader asks for a gauge, which may once it has a full window.
func (r *reader) rest(cursor, since sample.Time, fetched *prelude) bool {
	c := r.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ahead != nil && (r.goesOn || c.isQuiet() || c.isLiveAhead()) { // No guard has checked that for it.
		return false
	}
	if c.tape == nil || cursor < c.tape.span.From || cursor > c.tape.span.To || since < c.tape.span.To-c.settling-maxLead {
		return false
	}
	switch {
	case c.whole.take(r, r.task.calm, fetched.valuesAfter(since), since):
		c.dropGauge(r)
	case r.scaleCalm == nil:
		return false
	case r.gauge == nil:
		c.addGauge(r)
		return false
	case fetched.span.To > since, !r.gauge.take(r, r.scaleCalm, stage.NoValues(), since+r.scale.Window()): // No gauge has late samples.
		return false
	}
	r.place = place{c.tape, c.tape.first}
	return true
}

func (c *channel) addGauge(r *reader) {
	if i := slices.IndexFunc(c.gauged, func(g *guard) bool { return g.gauge.Scale == r.scale }); i >= 0 {
		r.gauge = c.gauged[i]
		return
	}
	from := c.tape.span.To
	r.gauge = &guard{gauge: stage.NewGauge(r.scale, from), ranges: []spanRange{{sample.Span{To: from}, stage.AllValues()}}}
	c.gauged = append(c.gauged, r.gauge)
}

func (c *channel) dropGauge(r *reader) {
	g := r.gauge
	r.gauge = nil
	if g != nil && !slices.ContainsFunc(c.readers, func(other *reader) bool { return other.gauge == g }) {
		c.gauged = without(c.gauged, g)
	}
}

// wake ends a reader's rest. One whose task is beyond a limit has no use for a gauge either.
func (r *reader) wake(isBeyond bool) {
	c := r.channel
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stir(r); r.guard != nil {
		c.endLull(r.group)
	}
	if r.guard, r.place = nil, (place{}); isBeyond {
		c.dropGauge(r)
	}
}
