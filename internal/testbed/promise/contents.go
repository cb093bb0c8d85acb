package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// checkPicture checks a saved record against its rule and the run's faults, and against the
// raw samples of a download, for the groups that pass judged.
func (c *checker) checkPicture(subject any, a *alert, p *api.Picture, d *download, judged func(group) bool) {
	if spanOf(p.Window) != a.window() {
		c.broken(Contiguous, subject, "has its window %s, which is not the 30 s on each side of its sample", between(spanOf(p.Window)))
	}
	for _, m := range p.Missing {
		if m.Detail == "" || !c.exists(m) || !c.reasonHolds(a, p, &m) {
			c.broken(PartialIsTrue, subject, "lacks %v %s for the reason %s (%q), which nothing in the run makes true", m.Stream, between(spanOf(m.Span)), m.Reason, m.Detail)
		} else {
			c.checkDatedInTime(subject, a, p, &m)
		}
	}
	if p.Alert.Revision == a.picture.Alert.Revision {
		c.checkKept(a, p)
	}
	if p.Alert.State == api.Partial && len(p.Missing) == 0 {
		c.broken(PartialIsTrue, subject, "is partial, and lists nothing as missing")
	}
	due := c.spread(p.Raw)
	c.checkNumbering(subject, p, due, d)
	unlisted := slices.DeleteFunc(c.scope(a), func(part api.Part) bool { return within(part, p.Raw) })
	for g, spans := range c.spread(unlisted) {
		due[g] = due[g].Union(spans)
	}
	c.checkContents(subject, p.Alert.State, due, p.Missing, d, judged)
}

// exists reports whether the fleet has the sensors that are listed as missing.
func (c *checker) exists(m api.Missing) bool {
	s := m.Stream
	return s.Step > 0 || c.cat.Has(c.cat.Farm(s.Farm).Turbine(s.Turbine), sample.KindID(s.Kind)) && s.Sensor > 0 && s.Sensor-1+m.Count <= c.cat.Kinds[s.Kind].Count
}

// checkContents checks that a download has exactly the raw samples that are due and not listed as missing.
func (c *checker) checkContents(subject any, state string, due map[group]sample.Spans, missing []api.Missing, d *download, judged func(group) bool) {
	if state == api.Complete && len(missing) > 0 {
		c.broken(PartialIsTrue, subject, "is complete, and lists %v as missing", missing[0].Stream)
	}
	listed := map[group][]api.Missing{}
	for _, m := range missing {
		if g := groupOf(m.Stream); m.Stream.Step == 0 {
			if listed[g] = append(listed[g], m); !due[g].Covers(spanOf(m.Span)) {
				c.broken(PartialIsTrue, subject, "lists %v as missing %s, which it has no need of", m.Stream, between(spanOf(m.Span)))
			}
		}
	}
	for g, spans := range due {
		if c.cat.Kinds[g.kind].OnChange && len(listed[g]) == 0 && judged(g) {
			c.checkOpeningValues(subject, g, spans, d)
		}
		whole := d.whole[g]
		if len(listed[g]) == 0 && !slices.ContainsFunc(spans, func(s sample.Span) bool { return !whole.Covers(s) }) || !judged(g) {
			continue
		}
		for sensor := range c.cat.Kinds[g.kind].Count {
			stream := g.stream(sensor)
			c.checkStream(subject, state, listed[g], stream, spans, d.tracks[stream], c.timetable(stream).After)
		}
	}
}

// checkStream checks that each sample that is due is either there or listed as missing.
// next gives the first time after an instant at which the stream has a sample, if all is well.
func (c *checker) checkStream(subject any, state string, missing []api.Missing, stream api.Stream, due sample.Spans, t *track, next func(sample.Time) sample.Time) {
	unexplained := due.Minus(t.covered())
	for _, m := range missing {
		if span := spanOf(m.Span); m.Covers(stream) {
			if unexplained = unexplained.Minus(sample.Spans{span}); t.hasIn(span) {
				c.broken(PartialIsTrue, subject, "lists %v as missing %s, and samples of that time are there", stream, between(span))
			}
		}
	}
	for _, hole := range unexplained {
		if next(hole.From) <= hole.To {
			c.broken(PartialIsTrue, subject, "is %s, and lacks %v %s without saying so", state, stream, between(hole))
		}
	}
}
