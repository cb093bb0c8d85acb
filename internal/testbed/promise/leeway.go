package promise

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// leeway is how much earlier and later than the oracle's an alert's time may be. Both are zero unless it depends on
// timing: on a wrong clock's offset or, for the silence that a gateway's stop began, on when the farm read the last that got out.
func (c *checker) leeway(r *oracle.Rule, p partition, e oracle.Alert) (early, late sample.Time) {
	if c.clockWrong(p.farm, p.turbine) {
		return clockTolerance, clockTolerance
	}
	if !r.Silent() {
		return 0, 0
	}
	allow := func(lastSample sample.Span, earlier, later sample.Time) {
		for _, t := range r.Tests {
			switch began := e.Time - t.For; {
			case t.Check != plan.Silent || t.Severity != e.Severity || began < lastSample.From:
			case began <= lastSample.To+plan.Tick:
				early, late = max(early, earlier), max(late, later)
			case c.isRulesStart(p, began): // That sample may have come later still.
				late = max(late, lastSample.To+later-began)
			}
		}
	}
	for _, g := range testedGroups(r, e.Key) {
		for _, outage := range c.scripted(g, sim.Outage) {
			allow(sample.Span{From: outage.From - inFlight, To: outage.From}, inFlight, inFlight)
			allow(sample.Span{From: outage.To, To: outage.To + inFlight}, 0, inFlight) // Its last samples came behind the backlog.
		}
		for _, death := range c.scripted(g, sim.Death) {
			if lag := c.lagAt(p.farm, death.From); lag > 0 {
				lost, answered := c.lastAnswers(g, death)
				allow(sample.Span{From: death.From - lag, To: death.From}, min(lag, lost), min(lag, answered))
			}
		}
	}
	return early, late
}

// isRulesStart reports whether a time is a rule's first tick.
func (c *checker) isRulesStart(p partition, t sample.Time) bool {
	return c.began(p) <= t && t < c.began(p)+plan.Tick
}

// countsFromArrival reports whether an alert is an expected silence, counted exactly from the arrival that it states.
// A farm hears a sample at its arrival if that is over 250 ms after its time. Only the gateway's answer bounds that from outside.
func (c *checker) countsFromArrival(r *oracle.Rule, p partition, e oracle.Alert, a *alert) bool {
	const timely = 250 * sample.Millisecond
	arrived := sample.Time(a.SilentSince)
	i := slices.IndexFunc(r.Tests, func(t plan.Test) bool {
		return t.Check == plan.Silent && t.Severity == e.Severity && arrived+t.For <= a.time() && a.time() < arrived+t.For+plan.Tick
	})
	if i < 0 {
		return false
	}
	began := e.Time - r.Tests[i].For
	return slices.ContainsFunc(testedGroups(r, e.Key), func(g group) bool {
		for _, through := range c.answersIn(g, sample.Span{From: arrived - timely, To: arrived}) {
			if through >= arrived-timely {
				return false // Nothing that old was still to come.
			}
		}
		return slices.ContainsFunc(c.scripted(g, sim.Silence, sim.Reboot, sim.Death), func(stop sample.Span) bool {
			lost, answered := c.lastAnswers(g, stop)
			isItsSilence := stop.From-inFlight <= began && (began <= stop.From+plan.Tick || c.isRulesStart(p, began))
			return isItsSilence && lost == 0 && arrived <= stop.From+answered-plan.Tick
		})
	})
}

// testedGroups lists those whose sensors a key stands for.
func testedGroups(r *oracle.Rule, key api.Key) (groups []group) {
	for _, sensor := range r.Keys(0, api.Key{Feeder: key.Feeder, Turbine: key.Turbine}) {
		if key.Sensor == 0 || sensor == key {
			groups = append(groups, group{r.Farm.ID, sensor.Turbine, sensor.Kind})
		}
	}
	return slices.Compact(groups)
}

// heldUntil returns until when a rule's silence that is due in some span may be put off, or zero. Its coverage must list
// that hold, which counts only while the farm was behind its gateways, and for the 10 s that those then get to try again.
func (c *checker) heldUntil(r *rule, farm, turbine int, due sample.Span) (until sample.Time) {
	const retry = 10 * second
	if r == nil || r.Coverage == nil || !slices.ContainsFunc(r.plan.Tests, func(t plan.Test) bool { return t.Check == plan.Silent }) {
		return 0
	}
	for _, share := range r.Coverage.Farms {
		for _, listed := range share.Unjudged {
			held := sample.Span{From: max(sample.Time(listed.After), due.From), To: sample.Time(listed.Through)}
			if share.Farm != farm || held.Empty() || held.From > due.To {
				continue
			}
			for _, behind := range c.behind(farm, turbine, retry) {
				if behind.Has(held.From + 1) {
					until = max(until, min(held.To, behind.To)+plan.Tick)
				}
			}
		}
	}
	return until
}

// behind returns when a farm had left a turbine's samples unanswered for a second, and some time after each.
// Any turbine's will do if it is zero, or while the farm is short of processors.
func (c *checker) behind(farm, turbine int, after sample.Time) (spans sample.Spans) {
	for _, log := range c.rec.Generators {
		for _, line := range log { // They are a second apart, so one may show only the start of a wait.
			at, lag := sample.At(line.At), sample.Time(line.Lag*float64(second))
			isShort := func(f record.Fault) bool {
				return f.Farm == farm && (f.Type == story.Starve || f.Type == story.Overload) && lasted(f).From <= at && at-lag <= lasted(f).To
			}
			if turbine != 0 && !slices.ContainsFunc(c.rec.Faults, isShort) {
				lag = min(lag, at-sample.At(cmp.Or(line.Acknowledged[turbine], line.At)))
			}
			if line.Farm == farm && lag > inFlight/2 {
				spans.Put(sample.Span{From: at - lag, To: at + second + min(lag+second, after)})
			}
		}
	}
	return spans
}

// lagAt returns how far a farm was behind its gateways at some time, or zero if it kept up.
// A silence counts from when an edge last read a sample. The oracle takes that for the sample's own time.
func (c *checker) lagAt(farm int, t sample.Time) (worst sample.Time) {
	for _, log := range c.rec.Generators {
		for _, line := range log {
			at, lag := sample.At(line.At), sample.Time(line.Lag*float64(second))
			if line.Farm == farm && lag > inFlight && at-lag-inFlight <= t && t <= at {
				worst = max(worst, lag+second) // Lines are a second apart.
			}
		}
	}
	return worst
}

// lastAnswers returns how much of what a gateway made before its death may not have got out or, if all was acknowledged, how long after.
func (c *checker) lastAnswers(g group, death sample.Span) (lost, answered sample.Time) {
	lost, answered = sample.Forever, sample.Forever
	var furthest sample.Time
	for at, through := range c.answersIn(g, death) {
		switch {
		case through <= death.From-sim.BatchEvery:
			lost = death.From - through + plan.Tick
		case furthest < min(through, death.From): // The last batch is cut short, so the one before it ends as near. Later ones are of other sensors.
			furthest, lost, answered = through, 0, at-death.From+plan.Tick
		}
	}
	return lost, answered
}
