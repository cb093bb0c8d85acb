package simulation

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are the manual's: a pause of over eventPause is a gap, and a minute's first eventCap changes are listed.
const (
	eventPause = 3 * second
	eventCap   = 20
)

func (r *run) eventsOf(m *machine, until sample.Time) (api.EventLog, error) {
	return m.api.Events(r.ctx, client.EventSearch{Since: api.Time(r.origin - 3*sample.Hour), Until: api.Time(until - 1), Limit: api.MaxEvents})
}

// checkEvents holds a machine's event log, up to some time, to what the gateways sent.
func (r *run) checkEvents(m *machine, until sample.Time) []string {
	got, err := r.eventsOf(m, until)
	if err != nil || got.Next != "" || got.MoreGaps {
		return []string{fmt.Sprintf("events, error: %s has too many, or %v", m.name, err)}
	}
	wrong := r.checkEventLog(&got, m.farm, until)
	for i := range wrong {
		wrong[i] += ", on " + m.name
	}
	return wrong
}

func (r *run) checkEventLog(got *api.EventLog, farm int, until sample.Time) (wrong []string) {
	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	claimed := 0
	for _, s := range r.sent.sensors {
		if !s.kind.HasEvents() || farm != 0 && s.Farm != farm {
			continue
		}
		c, name := eventCheck{run: r, sensor: s, until: until}, s.kind.SensorName(s.Sensor-1)
		for _, e := range slices.Backward(got.Events) {
			if e.Farm == s.Farm && e.Turbine == s.Turbine && e.Sensor == name {
				c.listed = append(c.listed, e)
			}
		}
		for _, g := range got.Gaps {
			if g.Farm == s.Farm && slices.Contains(g.Turbines, s.Turbine) && (slices.Contains(g.Sensors, name) || slices.Contains(g.Sensors, s.kind.Name)) {
				c.gaps = append(c.gaps, g)
			}
		}
		for _, x := range s.readings {
			if x.at < until && (x.kept() || x.inDoubt()) {
				c.sent = append(c.sent, x)
			}
		}
		c.checkListed()
		c.checkDue()
		c.checkGaps()
		wrong, claimed = append(wrong, c.wrong...), claimed+len(c.listed)
	}
	if claimed != len(got.Events) {
		wrong = append(wrong, fmt.Sprintf("events, not sent: %d are of no sensor", len(got.Events)-claimed))
	}
	slices.Sort(wrong)
	return wrong
}

// eventCheck is that of one sensor.
type eventCheck struct {
	run *run
	*sensor
	until  sample.Time
	sent   []*reading // Those that the farm has, or may have.
	listed []api.TurbineEvent
	gaps   []api.EventGap
	wrong  []string
}

func (c *eventCheck) fail(sort, format string, args ...any) {
	c.wrong = append(c.wrong, fmt.Sprintf("events, %s: %v %s", sort, c.sensor, fmt.Sprintf(format, args...)))
}

func isEventOf(x *reading, e *api.TurbineEvent) bool {
	return x.at <= sample.Time(e.Time) && sample.Time(e.Time) <= x.latest() && x.good() == float64(e.Value)
}

// isSure says that the farm has a reading, and that only one run of samples has its time.
func (c *eventCheck) isSure(x *reading) bool { return x.kept() && !c.overlaps.Meets(instant(x.at)) }

func (c *eventCheck) gapSpans(reasons ...string) (spans sample.Spans) {
	for _, g := range c.gaps {
		if slices.Contains(reasons, g.Reason) {
			spans = spans.Add(sample.Span{From: sample.Time(g.After), To: sample.Time(g.Through)})
		}
	}
	return spans
}

// checkListed wants each event to be a sample, whose earlier value is that of the good one before it.
func (c *eventCheck) checkListed() {
	for _, e := range c.listed {
		at := slices.IndexFunc(c.sent, func(x *reading) bool { return isEventOf(x, &e) })
		if at < 0 {
			c.fail("not sent", "has %q at %s", e.Text, c.run.when(sample.Time(e.Time)))
			continue
		}
		mayBeFirst, follows := true, !c.isSure(c.sent[at]) && c.sent[at].kept()
		for _, x := range slices.Backward(c.sent[:at]) {
			if follows = follows || e.Was != nil && x.good() == float64(*e.Was); c.isSure(x) && x.keptQuality() == 0 {
				mayBeFirst = false
				break
			}
		}
		if e.Was == nil && !mayBeFirst || e.Was != nil && (!follows || *e.Was == e.Value) {
			c.fail("before", "has %q at %s, and the sample before says otherwise", e.Text, c.run.when(sample.Time(e.Time)))
		}
	}
}

// checkDue wants each change listed or, beyond a minute's cap, counted.
func (c *eventCheck) checkDue() {
	var last *reading
	var doubted sample.Spans
	var unlisted []sample.Time
	inMinute := map[sample.Time]int{}
	for i, x := range c.sent {
		if i > 0 && (x.value != c.sent[i-1].value || x.keptQuality() != c.sent[i-1].keptQuality() || x.at-c.sent[i-1].at > eventPause) {
			inMinute[x.at/minute]++
		}
		if !c.isSure(x) {
			last, doubted = nil, doubted.Add(instant(x.at))
			continue
		} else if x.keptQuality() != 0 {
			continue
		}
		if last == nil && doubted != nil { // Whether it is a change depends on one that is in doubt, however long before.
			doubted = doubted.Add(instant(x.at))
		}
		if last != nil && last.value != x.value && x.latest() < c.until && !slices.ContainsFunc(c.listed, func(e api.TurbineEvent) bool { return isEventOf(x, &e) }) {
			if unlisted = append(unlisted, x.at); inMinute[x.at/minute] <= eventCap && !doubted.Meets(sample.Span{From: x.at - minute, To: x.at}) || !c.gapSpans(api.GapLeftOut).Meets(instant(x.at)) {
				c.fail("missing", "lacks %s", c.run.tell(x))
			}
		}
		last = x
	}
	for _, span := range c.gapSpans(api.GapLeftOut) {
		counted := 0
		for _, g := range c.gaps {
			if span.Has(sample.Time(g.Through)) {
				counted += g.Changes
			}
		}
		if due := slices.DeleteFunc(slices.Clone(unlisted), func(at sample.Time) bool { return !span.Has(at) }); counted != len(due) && !doubted.Meets(span) {
			c.fail("miscounted", "has left out %d in %s, and says %d", len(due), c.run.relative(span), counted)
		}
	}
}

// checkGaps wants each pause and bad sample in a gap, and no other sample. A gap is widened to whole seconds.
func (c *eventCheck) checkGaps() {
	unseen, bad := c.gapSpans(api.GapUnseen, api.GapNoRecord), c.gapSpans(api.GapBadQuality, api.GapLeftOut)
	for _, g := range c.gaps {
		for _, x := range c.in(sample.Span{From: sample.Time(g.After) + second, To: sample.Time(g.Through) - second - 1}) {
			if c.isSure(x) && (g.Reason == api.GapUnseen || g.Reason == api.GapNoRecord || g.Reason == api.GapBadQuality && x.keptQuality() == 0) {
				c.fail("a false gap", "says %s of %s", g.Reason, c.run.tell(x))
				break
			}
		}
	}
	last := c.run.origin - 2*sample.Hour
	for i, x := range c.sent {
		if pause := (sample.Span{From: last + milli, To: x.at - milli}); (i == 0 || !c.kind.OnChange) && pause.Len() > eventPause && !unseen.Covers(pause) {
			c.fail("undeclared", "sent nothing in %s", c.run.relative(pause))
		}
		if last = x.latest(); c.isSure(x) && x.keptQuality() != 0 && !bad.Meets(instant(x.at)) {
			c.fail("undeclared", "has no gap for %s", c.run.tell(x))
		}
	}
	if pause := (sample.Span{From: last + milli, To: c.until - 1}); !c.kind.OnChange && pause.Len() > eventPause && !unseen.Covers(pause) {
		c.fail("undeclared", "sent nothing in %s", c.run.relative(pause))
	}
}
