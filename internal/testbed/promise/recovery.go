package promise

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	// afterStarving is how long a farm may take to catch up, once its edges have their processor time again.
	afterStarving = 6 * second
	// NearlyLive is the most that a gateway which has caught up is behind. Sparkplug's pings take over a second.
	NearlyLive = 3 * second
)

// fedAgain returns when a starved farm must have caught up with an alert. It is zero unless the alert is of that time.
func fedAgain(f record.Fault, a *alert, sent sample.Time) sample.Time {
	if by := lasted(f).To + afterStarving; sent > lasted(f).From && a.time() <= by {
		return by
	}
	return 0
}

// relieved is the same for a farm that was overloaded, which has its story's time for backlogs.
func (c *checker) relieved(f record.Fault, a *alert) sample.Time {
	if a.time() <= lasted(f).To+afterStarving {
		return lasted(f).To + c.rec.Story.BacklogWithin
	}
	return 0
}

// unhindered returns when a farm could begin on a backlog that came at some time: then, or once it had its cores again.
func (c *checker) unhindered(farm int, came sample.Time) sample.Time {
	for _, f := range c.rec.Faults {
		if out := lasted(f); f.Farm == farm && f.Type == story.Overload && out.From < came+reconnect {
			came = max(came, out.To)
		}
	}
	return came
}

// inputs lists the groups that an alert's value is calculated from.
func (c *checker) inputs(a *alert) (groups []group) {
	r, key := c.on(a.rule, a.Farm), a.Key
	if r.AcrossTurbines() {
		key = api.Key{}
	}
	for _, turbine := range r.Turbines(key) {
		for _, kind := range inputKinds(r, a.Key) {
			groups = append(groups, group{a.Farm, turbine, kind})
		}
	}
	return groups
}

// awaitedReturn returns when the farm could begin on the backlog that an alert needs, or waits behind in its own gateway. It is zero if there is none.
func (c *checker) awaitedReturn(a *alert) (back sample.Time) {
	r := c.on(a.rule, a.Farm)
	if r.OnlySilent() {
		return 0
	}
	for _, g := range c.inputs(a) {
		for _, e := range c.model.Turbine(g.farm, g.turbine).Events() {
			if e.Type != sim.Outage || a.time() <= e.At-inFlight {
				continue
			}
			end := e.At + e.For
			needsIt := a.time() <= end+r.LookBack()+heldFor(a)
			if clocked(r) {
				needsIt = c.needsBacklog(a)
			}
			isInOrder := !e.LiveFirst || c.protocol(g) == sim.Batch
			if from := c.unhindered(g.farm, end); needsIt || isInOrder && !clocked(r) && a.time() <= c.caughtUpAt(g, from)+NearlyLive {
				back = max(back, from)
			}
		}
	}
	return back
}

// heldFor is the longest that a test of an alert's rule waits, or counts, before it fires.
func heldFor(a *alert) (longest sample.Time) {
	for _, t := range a.rule.plan.Tests {
		longest = max(longest, t.For+t.Within)
	}
	return longest
}

// caughtUpAt returns when a group's gateway first logged, after its return, that it was nearly live.
func (c *checker) caughtUpAt(g group, back sample.Time) sample.Time {
	for at, through := range c.answersIn(g, sample.Span{From: back, To: sample.Forever}) {
		if at-through < NearlyLive {
			return at
		}
	}
	return sample.At(c.rec.Ended)
}

// isStillCrossing reports whether some samples are missing only because the run did not wait for the link.
func (c *checker) isStillCrossing(a *alert, m *api.Missing) bool {
	return !c.rec.Awaits(a.Alert) && m.Open && m.Reason == "not_arrived"
}

// lacksOnlyTime reports whether an alert's picture is unfinished only because the run did not wait for it.
func (c *checker) lacksOnlyTime(a *alert) bool {
	return !c.rec.Awaits(a.Alert) && a.State != api.Complete && a.picture != nil &&
		!slices.ContainsFunc(a.picture.Missing, func(m api.Missing) bool { return saved(&a.picture.Alert) && !c.isStillCrossing(a, &m) })
}
