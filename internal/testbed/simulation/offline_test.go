package simulation

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// start names one start of one gateway.
type start struct {
	gateway *gateway
	boot    uint32
}

// guess says, for each start of a gateway, up to which true time the farm kept the samples that are in doubt.
type guess map[start]sample.Time

func (g guess) keeps(x *reading) bool {
	return x.kept() || x.inDoubt() && x.taken <= g[start{x.sensor.gateway, x.boot}]
}

// offline is one rule, run on one farm over the samples kept, by the oracle's arithmetic.
type offline struct {
	*oracle.Run
	*audit
	farm    int
	guess   guess
	truly   bool        // It goes by true times, and not by the farm's.
	from    sample.Time // It reads nothing up to here.
	outputs map[api.Stream][]oracle.Point
}

// readsFrom returns where a new rule's input begins, by docs/stages.md. It is zero for an edit, and if one hides when the rule began.
func (a *audit) readsFrom(farm int, text string) sample.Time {
	const headStart = 35 * second
	began := a.began[[2]int{farm, 1 + slices.IndexFunc(a.rules, func(r rule) bool { return r.text == text })}]
	if began == 0 || began > a.origin {
		return 0
	}
	return began - headStart
}

// planOf returns what a rule's text means.
func (r *run) planOf(text string) *plan.Plan {
	if r.plans[text] == nil {
		checked := lang.Check(text, r.whole, nil)
		if checked.Plan == nil {
			r.Fatalf("%q is not a rule: %+v", text, checked)
		}
		r.plans[text] = checked.Plan
	}
	return r.plans[text]
}

func (r *run) ruleOn(farm int, text string) *oracle.Rule {
	return &oracle.Rule{Condition: &r.planOf(text).Condition, Catalog: r.whole, Farm: r.whole.Farm(farm)}
}

func (a *audit) offline(farm int, text string, g guess) *offline {
	o := &offline{audit: a, farm: farm, guess: g, from: a.readsFrom(farm, text), outputs: map[api.Stream][]oracle.Point{}}
	o.Run = &oracle.Run{Rule: a.ruleOn(farm, text), Span: sample.Span{From: a.dataFrom, To: a.horizon}, Read: o.read}
	return o
}

func (o *offline) read(step int, key api.Key) []oracle.Point {
	id := api.Stream{Step: step, Farm: o.farm, Key: key}
	if _, ok := o.outputs[id]; !ok && step > 0 {
		o.outputs[id] = o.Outputs(step, key, o.Span)
	} else if !ok {
		o.outputs[id] = slices.DeleteFunc(o.points(o.sent.sensors[id]), func(p oracle.Point) bool { return p.Time <= o.from })
	}
	return o.outputs[id]
}

func (o *offline) timeOf(x *reading) sample.Time {
	if o.truly {
		return x.taken
	}
	return x.at
}

func (o *offline) points(s *sensor) (points []oracle.Point) {
	var last *reading
	byArrival := slices.Concat(s.readings, s.restatements)
	slices.SortStableFunc(byArrival, func(a, b *reading) int {
		if s.isRounded() { // A second's samples are wanted in the order taken, though a birth may have gone ahead.
			return cmp.Compare(o.timeOf(a), o.timeOf(b))
		}
		return cmp.Or(cmp.Compare(o.timeOf(a), o.timeOf(b)), cmp.Compare(a.sent, b.sent))
	})
	for _, x := range byArrival {
		at := o.timeOf(x)
		isResend := last != nil && s.gateway.protocol != batch && at == o.timeOf(last) && x.twin() == last.twin()
		if !o.guess.keeps(x) || isResend || at > o.horizon {
			continue
		}
		if last != nil { // Samples of one time are a nanosecond apart.
			at = max(at, points[len(points)-1].Time+1)
		}
		points, last = append(points, oracle.Point{Time: at, Value: x.good()}), x
	}
	if s.kind.OnChange && s.gateway.protocol != batch {
		return o.restated(s.gateway, points, s.disowned(o.timeOf))
	}
	return points
}

// restated repeats a field gateway's change on each whole second, as the farm does, until the next or until the gateway stops.
func (o *offline) restated(g *gateway, changes []oracle.Point, disowned sample.Spans) (points []oracle.Point) {
	stopped := g.seenToStop()
	if !o.truly && g.isDatedByFarm() {
		stopped = g.asDated(stopped)
	}
	// Line protocol shows no restart, so the old value goes on after a pause, also if the next is dated later than it was taken.
	goesOn := g.forgetful || g.protocol == line
	for i, p := range changes {
		until := o.horizon
		if i+1 < len(changes) {
			until = changes[i+1].Time
		}
		points = append(points, p)
		for t := p.Time + second - p.Time%second; t < until; t += second {
			if disowned.Meets(instant(t)) {
				continue
			}
			if !stopped.Meets(sample.Span{From: p.Time, To: t}) || goesOn && !stopped.Meets(instant(t)) {
				points = append(points, oracle.Point{Time: t, Value: p.Value})
			}
		}
	}
	return points
}

// seenToStop returns when a field gateway is stopped, as far as the farm can tell.
func (g *gateway) seenToStop() (seen sample.Spans) {
	const aliveGap = 3 * second
	for _, stop := range g.during(sim.Reboot, sim.Silence, sim.Death) {
		isSilence := slices.Contains(g.during(sim.Silence), stop)
		// Nothing shows a short pause, unless a Sparkplug connection ends in it, or a restart's clock makes it seem longer.
		pause := g.pauseAround(stop.From)
		if pause.Len() > aliveGap || !isSilence && (g.protocol == sparkplug || g.protocol != line && g.asDated(sample.Spans{pause}).Len() > aliveGap) {
			seen = seen.Add(sample.Span{From: cmp.Or(pause.From, stop.From), To: stop.To})
		}
	}
	return seen
}

// asDated puts its stops into farm time, by the samples that the farm has on either side of each.
// Its signs of life are the periodic ones, if it has any.
func (g *gateway) asDated(stops sample.Spans) (dated sample.Spans) {
	signs := slices.DeleteFunc(slices.Concat(g.kinds...), func(s *sensor) bool { return s.kind.OnChange && len(g.kinds) > 1 })
	for _, stop := range stops {
		before, after := &reading{}, &reading{taken: never, at: never}
		for _, s := range signs {
			for _, x := range s.readings {
				if x.kept() && before.taken < x.taken && x.taken <= stop.From {
					before = x
				}
				if x.kept() && stop.To <= x.taken && x.taken < after.taken {
					after = x
				}
			}
		}
		dated = dated.Add(sample.Span{From: stop.From + before.at - before.taken, To: stop.To + after.at - after.taken})
	}
	return dated
}

// pauseAround returns the span from the gateway's last periodic sample that the farm has up to a time, or zero, to the next.
func (g *gateway) pauseAround(at sample.Time) sample.Span {
	pause := sample.Span{To: sample.Forever}
	for _, s := range slices.Concat(g.kinds...) {
		for _, x := range s.readings {
			switch {
			case s.kind.OnChange || !x.kept():
			case x.taken <= at:
				pause.From = max(pause.From, x.taken)
			default:
				pause.To = min(pause.To, x.taken)
			}
		}
	}
	return pause
}

// inputs lists the sensors on which a key's alerts depend.
func (r *run) inputs(rule *oracle.Rule, key api.Key) (sensors []*sensor) {
	within, read := api.Key{Turbine: key.Turbine}, rule.Read
	if rule.AcrossTurbines() {
		within = api.Key{}
	}
	for _, step := range rule.Steps {
		read = slices.Concat(read, step.Other)
	}
	for _, gate := range rule.While {
		read = slices.Concat(read, gate.Sensors)
	}
	for _, turbine := range rule.Turbines(within) {
		for _, k := range rule.Sensors(turbine, read) {
			sensors = append(sensors, r.sent.sensors[api.Stream{Farm: rule.Farm.ID, Key: k}])
		}
	}
	return sensors
}

// expectation is an alert that the offline run raises.
type expectation struct {
	oracle.Alert
	// The alert's time must be from earliest to latest. They differ only where the promises fix no one time.
	earliest, latest sample.Time
	why              string
}

// restartSlack is how long after an edit or a clear by hand a test that is still met may raise its new
// alert: "by the next tick", and a sensor's next sample.
const restartSlack = 2 * plan.Tick

// alerts returns those of the rule's limits, which hold for a span. Silence is checked apart.
func (o *offline) alerts(inForce sample.Span, clears []oracle.Clear) (found []expectation) {
	limits, rule := *o.Condition, *o.Rule
	limits.Tests = slices.DeleteFunc(slices.Clone(limits.Tests), func(t plan.Test) bool { return t.Check == plan.Silent })
	if len(limits.Tests) == 0 {
		return nil
	}
	rule.Condition = &limits
	run := oracle.Run{Rule: &rule, Span: o.Span, Read: o.read, Since: inForce.From, Clears: clears}
	for _, alert := range run.Alerts(api.Key{}) {
		if alert.Time > inForce.To {
			continue
		}
		alert.Until = min(alert.Until, inForce.To)
		e := expectation{Alert: alert, earliest: alert.Time, latest: alert.Time}
		restarts := []sample.Time{inForce.From}
		for _, c := range clears {
			if c.Key == alert.Key {
				restarts = append(restarts, c.At)
			}
		}
		for _, at := range restarts {
			if at < e.Time && e.Time <= at+restartSlack {
				e.earliest, e.latest, e.Value, e.why = at, at+restartSlack, math.NaN(), ", again after an edit or a clear at "+o.when(at)
			}
		}
		if x := o.trigger(alert); x != nil {
			e.latest, e.why = e.latest+x.late, e.why+", from "+o.tell(x)
		}
		found = append(found, e)
	}
	slices.SortStableFunc(found, func(a, b expectation) int { return cmp.Compare(a.Time, b.Time) })
	return found
}

// trigger returns the sample that raised an alert of a rule with no steps.
func (o *offline) trigger(alert oracle.Alert) *reading {
	if len(o.Steps) > 0 {
		return nil
	}
	for _, key := range o.Members(0, alert.Key) {
		for _, x := range o.sent.sensors[api.Stream{Farm: o.farm, Key: key}].in(instant(alert.Time)) {
			if o.isBeyond(x) {
				return x
			}
		}
	}
	return nil
}

func (o *offline) isBeyond(x *reading) bool {
	return slices.ContainsFunc(o.Tests, func(t plan.Test) bool {
		return t.Check == plan.Above && x.good() > t.High || t.Check == plan.Below && x.good() < t.Low
	})
}
