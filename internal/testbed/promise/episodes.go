package promise

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// clocked reports whether a rule goes on without a source that is late.
func clocked(r *oracle.Rule) bool { return r.AcrossTurbines() || r.Silent() }

// checkStory checks that each alert of the story was raised, and ended as the story says it must.
func (c *checker) checkStory() {
	place := func(a story.Alert) story.Alert {
		a.At, a.Within, a.Outcome = 0, 0, 0
		return a
	}
	due := map[story.Alert][]story.Alert{}
	for _, a := range c.rec.Story.Alerts {
		due[place(a)] = append(due[place(a)], a)
	}
	repeats := map[string]bool{}
	for _, r := range c.rec.Story.Rules {
		repeats[r.Name] = r.Repeats
	}
	for _, a := range c.standing() {
		got := story.Alert{Rule: a.rule.Name, Farm: a.Farm, Turbine: a.Turbine, Sensor: a.Sensor, At: a.time() - sample.At(c.rec.Origin)}
		if a.Sensor > 0 {
			got.Kind = c.cat.Kinds[a.Kind].Name
		}
		here := due[place(got)]
		i := slices.IndexFunc(here, func(d story.Alert) bool { return c.withHold(d).Is(got) })
		switch {
		case i < 0:
			if !c.rec.Story.Open && !repeats[a.rule.Name] {
				c.broken(AlertsAreRight, a, "is not in the story")
			}
			continue
		case a.lacksOnlyTime:
		case !saved(&a.Alert.Alert):
			c.broken(EveryAlertEnds, a, "was still %s when the run ended", a.State)
		case !allows(here[i].Outcome, a.State):
			c.broken(PartialIsTrue, a, "ended %s, which its story does not allow", a.State)
		}
		due[place(got)] = slices.Delete(here, i, i+1)
	}
	for _, missed := range due {
		for _, a := range missed {
			at, key := sample.At(c.rec.Origin)+a.At, api.Key{Turbine: a.Turbine, Sensor: a.Sensor}
			key.Kind = slices.IndexFunc(c.cat.Kinds, func(k catalog.Kind) bool { return k.Name == a.Kind })
			if c.withHold(a) == a && !c.noCopy(c.ruleNamed(a.Rule), a.Farm, key, sample.Span{From: at - 1, To: at + a.Within}) {
				c.broken(AlertsAreRight, fmt.Sprintf("the story's alert %+v", a), "was not raised")
			}
		}
	}
}

// withHold gives an alert of the story the time for which it may be put off. checkEpisodes says whether it must then still come.
func (c *checker) withHold(a story.Alert) story.Alert {
	at := sample.At(c.rec.Origin) + a.At
	a.Within = max(a.Within, c.heldUntil(c.ruleNamed(a.Rule), a.Farm, a.Turbine, sample.Span{From: at - 1, To: at + a.Within})-at)
	return a
}

func allows(outcome story.Outcome, state string) bool {
	switch outcome {
	case story.Complete:
		return state == api.Complete
	case story.Partial, story.PartialIfKept:
		return state == api.Partial
	}
	return true
}

func (c *checker) ruleNamed(name string) *rule {
	for _, r := range c.rules {
		if r.Name == name {
			return r
		}
	}
	return nil
}

// partition is the keys of one rule that share their data: a turbine's, or with turbine 0 a farm's.
type partition struct {
	rule          *rule
	farm, turbine int
}

// checkEpisodes evaluates each rule over what was sent, and compares the alerts one by one.
// Normal signals keep every rule quiet, so it looks only where there is an event or an alert.
func (c *checker) checkEpisodes(ctx context.Context) error {
	of := func(r *rule, farm, turbine int) partition {
		if r.plan.AcrossTurbines() {
			turbine = 0
		}
		return partition{r, farm, turbine}
	}
	raised := map[partition][]*alert{}
	var all []partition
	for _, r := range c.rules {
		for _, farm := range c.cat.Farms {
			on := c.on(r, farm.ID)
			for _, id := range on.Turbines(api.Key{}) {
				if p := of(r, farm.ID, id); raised[p] == nil && c.disturbed(on, id) {
					all, raised[p] = append(all, p), []*alert{}
				}
			}
		}
	}
	for _, a := range c.standing() {
		p := of(a.rule, a.Farm, a.Turbine)
		if raised[p] == nil {
			all = append(all, p)
		}
		raised[p] = append(raised[p], a)
	}
	return each(all, func(_ int, p partition) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		expected, got := map[api.Key][]oracle.Alert{}, map[api.Key][]*alert{}
		for _, a := range raised[p] {
			expected[a.Key], got[a.Key] = nil, append(got[a.Key], a)
		}
		for _, e := range c.evaluate(p, c.readsFrom(p), true) {
			expected[e.Key] = append(expected[e.Key], e)
		}
		for key := range expected {
			c.compareEpisodes(p, expected[key], got[key])
		}
		return nil
	})
}

// disturbed reports whether the script has an event that could change what a rule reads on a turbine.
func (c *checker) disturbed(r *oracle.Rule, turbine int) bool {
	bent := map[sim.Type][]string{
		sim.Overheat:  {"gearbox bearing temp", "gearbox oil temp"},
		sim.GridFault: {"grid voltage", "converter module voltage", "power"},
		sim.Spike:     nil, sim.Step: nil, sim.Flap: nil,
	}
	return slices.ContainsFunc(c.model.Turbine(r.Farm.ID, turbine).Events(), func(e sim.Event) bool {
		names, anomaly := bent[e.Type]
		return !anomaly || !r.OnlySilent() && slices.ContainsFunc(inputKinds(r, api.Key{}), func(kind int) bool {
			return c.cat.Kinds[kind].Name == e.Kind || slices.Contains(names, c.cat.Kinds[kind].Name)
		})
	})
}

// evaluate returns the alerts that a rule should raise, if it reads what was sent after start.
// Without the backlogs, they are those that it can raise while a gateway is cut off.
func (c *checker) evaluate(p partition, start sample.Time, backlogs bool) []oracle.Alert {
	run := &oracle.Run{Rule: c.on(p.rule, p.farm), Span: sample.Span{From: start, To: sample.At(c.rec.Ended)}, Began: c.began(p)}
	outputs, known := map[api.Stream][]oracle.Point{}, new(decimals)
	run.Heard = func(key api.Key) []oracle.Point { return c.sentPoints(run, key, false, known) }
	run.Read = func(step int, key api.Key) []oracle.Point {
		if step == 0 {
			return c.sentPoints(run, key, backlogs, known)
		}
		stream := api.Stream{Step: step, Key: key}
		if outputs[stream] == nil {
			outputs[stream] = run.Outputs(step, key, run.Span)
		}
		return outputs[stream]
	}
	return run.Alerts(api.Key{Turbine: p.turbine})
}

// needsBacklog reports whether a rule across turbines raises an alert only with what a cut-off gateway sends later.
func (c *checker) needsBacklog(a *alert) bool {
	p := partition{a.rule, a.Farm, 0}
	without, _ := c.withoutBacklogs.LoadOrStore(p, sync.OnceValue(func() []oracle.Alert { return c.evaluate(p, c.readsFrom(p), false) }))
	return !slices.ContainsFunc(without.(func() []oracle.Alert)(), func(e oracle.Alert) bool { return e.Key == a.Key && e.Time == a.time() })
}

// readsFrom returns where a rule starts reading. That is the farm's choice, which only an alert's record tells.
func (c *checker) readsFrom(p partition) sample.Time {
	inForce := sample.At(p.rule.InForce)
	if start, ok := c.starts[partition{p.rule, p.farm, 0}]; ok {
		return min(start, inForce)
	}
	return inForce
}

// began returns when a rule came into force on a farm. An alert's record tells that, within what its author saw.
func (c *checker) began(p partition) sample.Time {
	const history = 35 * second // What a new rule reads.
	inForce := sample.At(p.rule.InForce)
	if start, ok := c.starts[partition{p.rule, p.farm, 0}]; ok {
		return min(max(start+history, sample.At(p.rule.Added)), inForce)
	}
	return inForce
}

// sentPoints regenerates what one sensor sent, with or without what waited for an outage's end.
func (c *checker) sentPoints(run *oracle.Run, key api.Key, backlogs bool, known *decimals) (points []oracle.Point) {
	if key.Sensor == 0 {
		return nil
	}
	g := group{run.Farm.ID, key.Turbine, key.Kind}
	t, kind, protocol := c.model.Turbine(g.farm, g.turbine), sample.KindID(g.kind), c.protocol(g)
	var late sample.Spans
	if !backlogs {
		late = c.heldBack(g)
	}
	for _, span := range late.Holes(sample.Span{From: max(run.Span.From, sample.At(c.rec.Start)), To: run.Span.To}) {
		points = slices.Grow(points, int((span.To-span.From)/t.Step(kind))+2)
		if !run.OnlySilent() {
			for _, p := range t.Points(kind, key.Sensor-1, span) {
				points = append(points, oracle.Point{Time: p.Time, Value: known.asSent(p.Value, protocol)})
			}
			continue
		}
		times := c.timetable(g.stream(key.Sensor - 1))
		for _, part := range t.Lost(kind, span).Holes(span) {
			for at := times.After(part.From); at <= part.To; at = times.After(at) {
				points = append(points, oracle.Point{Time: at})
			}
		}
	}
	return points
}

// compareEpisodes matches one key's alerts with those expected, which are by rising time.
func (c *checker) compareEpisodes(p partition, expected []oracle.Alert, raised []*alert) {
	c.expected.Add(int64(len(expected)))
	r, inForce := c.on(p.rule, p.farm), sample.At(p.rule.InForce)
	for _, a := range raised {
		i := slices.IndexFunc(expected, func(e oracle.Alert) bool {
			early, late := c.leeway(r, p, e)
			return e.Key == a.Key && e.Severity.String() == a.Severity && e.Time-early <= a.time() &&
				(a.time() <= c.putOff(p, e)+late || c.countsFromArrival(r, p, e, a))
		})
		if i < 0 {
			c.broken(AlertsAreRight, a, "is invented or repeated: no episode of severity %q starts then", a.Severity)
			continue
		}
		c.compareValues(r, p, expected[i], a)
		expected = slices.Delete(expected, i, i+1)
	}
	for _, e := range expected {
		due := e.Time > inForce && c.putOff(p, e) < sample.At(c.rec.Ended)-lastMoments && !c.endsBeforeItCounts(r, p, e)
		if due && !c.noCopy(p.rule, p.farm, e.Key, sample.Span{From: e.Time - 1, To: e.Time}) {
			subject := fmt.Sprintf("an episode (%s, %v, %s)", p.rule.Name, api.Stream{Farm: p.farm, Key: e.Key}, clock(e.Time))
			c.broken(AlertsAreRight, subject, "of severity %q was missed", e.Severity)
		}
	}
}

// compareValues checks the value of an episode's alert. A silence's is its test's seconds.
func (c *checker) compareValues(r *oracle.Rule, p partition, e oracle.Alert, a *alert) {
	value := float64(a.Value)
	isItsLength := func(t plan.Test) bool { return t.Severity == e.Severity && t.For.Seconds() == value }
	switch {
	case r.OnlySilent() && !slices.ContainsFunc(r.Tests, isItsLength):
		c.broken(AlertsAreRight, a, "has the value %v, which is not the length of its silence", value)
	case c.clockWrong(p.farm, p.turbine), e.Time != a.time(), math.IsNaN(e.Value):
	case !r.Agree(len(r.Steps), e.Value, value):
		c.broken(AlertsAreRight, a, "has the value %v, and not %v", value, e.Value)
	}
}

// noCopy reports whether the sample that should raise an alert, some time in a span, may exist nowhere.
func (c *checker) noCopy(r *rule, farm int, key api.Key, span sample.Span) bool {
	return r != nil && key.Turbine != 0 && slices.ContainsFunc(inputKinds(c.on(r, farm), key), func(kind int) bool {
		return c.undelivered(group{farm, key.Turbine, kind}).Meets(span)
	})
}

// putOff returns the latest time that an alert may have. What was true before its rule came
// into force is raised when it does. Silence is counted afresh after a blackout, since the
// farm can't know that nothing was sent then. It also waits out a hold.
func (c *checker) putOff(p partition, e oracle.Alert) sample.Time {
	if inForce := sample.At(p.rule.InForce); e.Time <= inForce {
		return inForce + second
	}
	latest := e.Time
	for _, test := range p.rule.plan.Tests {
		if test.Check != plan.Silent || test.Severity != e.Severity {
			continue
		}
		for _, f := range c.rec.Faults {
			if f.Type != story.Blackout || f.Farm != p.farm {
				continue
			}
			if afresh := c.backAfter(f) + laggardFor; lasted(f).From < latest+laggardFor && afresh > e.Time-test.For {
				latest = afresh + test.For
			}
		}
		if _, late := c.leeway(c.on(p.rule, p.farm), p, e); math.IsNaN(e.Value) {
			latest = max(latest, c.heldUntil(p.rule, p.farm, e.Key.Turbine, sample.Span{From: e.Time - inFlight, To: latest + late}))
		}
	}
	return latest
}

// endsBeforeItCounts reports whether a silence that is put off may be too short, since its gateway is back by then.
func (c *checker) endsBeforeItCounts(r *oracle.Rule, p partition, e oracle.Alert) bool {
	latest := c.putOff(p, e)
	return latest > e.Time && slices.ContainsFunc(testedGroups(r, e.Key), func(g group) bool {
		stops := c.scripted(g, sim.Outage)
		if c.heldUntil(p.rule, p.farm, e.Key.Turbine, sample.Span{From: e.Time - inFlight, To: latest}) == latest {
			stops = stops.Union(c.scripted(g, sim.Silence, sim.Reboot, sim.Gap))
		}
		return slices.ContainsFunc(stops, func(stop sample.Span) bool { return stop.Has(e.Time) && stop.To < latest })
	})
}
