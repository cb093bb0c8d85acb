package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A field gateway's backlog may be of a wrong clock until it has ended, and the farm has looked at it. No story need have one for
// that: on a computer that is short of time, any gateway falls behind.

const (
	// longBacklog is how late samples must come, for a record to say that their times are in doubt.
	longBacklog = 10 * second
	// datedWithin is how long it may go on saying so after the last of them.
	datedWithin = 2 * sample.Minute
)

// isUndated reports whether a record that was saved at one time, and stood at another, rightly gives the reason not_dated.
func (c *checker) isUndated(p *api.Picture, m *api.Missing, stood sample.Time) bool {
	saved, span := sample.Time(p.Alert.Saved), spanOf(m.Span)
	wasBehind := func(g group, since sample.Time) bool {
		return m.Open && c.timesBehind(g).Meets(sample.Span{From: max(since, stood-datedWithin), To: saved})
	}
	if g := groupOf(m.Stream); !span.Empty() { // Its stamps have leapt over a silence.
		silent := c.scripted(g, sim.Silence, sim.Reboot, sim.Gap)
		return wasBehind(g, span.From) && c.explains(silent, m.Stream, m.Count, span)
	}
	for g, spans := range c.spread(p.Raw) {
		if g.farm == m.Stream.Farm && wasBehind(g, spans[0].From) {
			return true
		}
	}
	return false
}

// timesBehind returns when a group's field gateway may have delivered samples that were over longBacklog old, by its own log.
func (c *checker) timesBehind(g group) (behind sample.Spans) {
	if c.protocol(g) == sim.Batch {
		return nil
	}
	off, before, taken := c.scripted(g, sim.Silence, sim.Reboot), sample.At(c.rec.Start), sample.At(c.rec.Start)
	for at, through := range c.answersIn(g, sample.Span{To: sample.Forever}) {
		isOld := func(sent sample.Span) bool { return at-sent.From > longBacklog }
		if slices.ContainsFunc(off.Holes(sample.Span{From: taken, To: through}).Minus(c.undelivered(g)), isOld) {
			behind = behind.Add(sample.Span{From: before, To: at})
		}
		before, taken = at, through
	}
	return behind
}
