package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A field gateway's backlog may be of a wrong clock until it has ended, and the farm has looked at it. So not_dated is due only
// for a backlog that a scripted fault caused. On a computer that is short of time any gateway falls behind, and any look is slow.
// The reason is then true, and the farm is late.

const (
	// longBacklog is how late samples must come, for a record to say that their times are in doubt.
	longBacklog = 10 * second
	// proving is how long it may go on saying so, once the gateway is live again.
	proving = 20 * second
	// datedWithin is how long after the last of those samples even a slow computer can't make that true.
	datedWithin = 2 * sample.Minute
)

// isUndated reports whether a record that was saved at one time, and stood at another, truly gives the reason not_dated.
func (c *checker) isUndated(p *api.Picture, m *api.Missing, stood sample.Time) bool {
	return c.followsBacklog(p, m, stood-datedWithin, c.timesBehind)
}

// checkDatedInTime checks that a farm which truly says not_dated doesn't owe that to its own slowness.
func (c *checker) checkDatedInTime(subject any, a *alert, p *api.Picture, m *api.Missing) {
	if m.Reason == "not_dated" && !c.followsBacklog(p, m, c.stoodAt(a, p)-proving, c.scriptedBacklogs) {
		c.broken(AlertingComesFirst, subject, "says not_dated of %v %s, though no fault had kept its gateway behind in the last %.0f s",
			m.Stream, between(spanOf(m.Span)), proving.Seconds())
	}
}

// followsBacklog reports whether a gateway that a line is about was behind, between some time and the record's saving.
func (c *checker) followsBacklog(p *api.Picture, m *api.Missing, lately sample.Time, behind func(group) sample.Spans) bool {
	saved, span := sample.Time(p.Alert.Saved), spanOf(m.Span)
	wasBehind := func(g group, since sample.Time) bool {
		return m.Open && behind(g).Meets(sample.Span{From: max(since, lately), To: saved})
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

// scriptedBacklogs returns the times from a gateway's first such delivery until it was live again, if a fault has held it back since it last was.
func (c *checker) scriptedBacklogs(g group) (backlogs sample.Spans) {
	hindered := c.scripted(g, sim.Outage).Union(c.downAtOnce(g.farm, (c.rec.Story.Site(g.farm).Edges+1)/2, stopsMachine)).Union(c.downAtOnce(g.farm, 1, isRationed))
	late, wasLive := c.timesBehind(g), sample.At(c.rec.Start)
	until := func(live sample.Time) {
		if during := late.Clip(sample.Span{From: wasLive, To: live}); len(during) > 0 && hindered.Meets(sample.Span{From: wasLive, To: during[0].To}) {
			backlogs = backlogs.Add(sample.Span{From: during[0].From, To: live})
		}
		wasLive = live
	}
	for at, through := range c.answersIn(g, sample.Span{To: sample.Forever}) {
		if at-through < NearlyLive {
			until(at)
		}
	}
	until(sample.Forever)
	return backlogs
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
