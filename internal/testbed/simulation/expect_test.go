package simulation

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// expectation is an alert that the data causes.
type expectation struct {
	stage.Event
	farm, rule int
	// clocked rules go on without a source that is late, so their alerts can move.
	clocked bool
	// again says that a person has just cleared it. Its task must hear of that first.
	again bool
	// lasts says that its episode goes on, with its test met, when a farm in trouble must have heard of the clear.
	lasts bool
}

// expect works out the alerts from the sources' signals, with each rule in one task
// that never stops and misses nothing.
func (r *run) expect() {
	r.expected = nil
	cat := r.wholeCatalog()
	for i, rule := range r.rules {
		condition := &lang.Check(rule.text, cat, nil).Plan.Condition
		for farm := 1; farm <= r.farms; farm++ {
			for _, p := range stage.Partitions(condition, cat, farm) {
				raised := func(after sample.Time) []expectation { return r.evaluate(condition, farm, i+1, p, after) }
				found := raised(r.dataFrom)
				for _, c := range r.clearedByHand() {
					at := sample.Time(c.Cleared)
					overtaken := func(e expectation) bool { return e.isOf(c) && sample.Time(c.Time) < e.Time && e.Time <= at }
					if c.Farm == farm && c.Rule == i+1 && !slices.ContainsFunc(found, overtaken) { // Its key starts afresh.
						found = slices.DeleteFunc(found, func(e expectation) bool { return e.isOf(c) && e.Time > at })
						heard, afresh := at+r.clearDelay(farm, at), raised(at)
						lasts := slices.ContainsFunc(raised(heard), func(e expectation) bool { return e.isOf(c) && e.again }) &&
							!slices.ContainsFunc(afresh, func(e expectation) bool { return e.isOf(c) && e.Type == stage.Cleared && e.Time <= heard })
						for _, e := range afresh {
							if e.lasts = lasts; e.isOf(c) {
								found = append(found, e)
							}
						}
					}
				}
				r.expected = append(r.expected, slices.DeleteFunc(found, func(e expectation) bool {
					return e.Type != stage.Raised || e.Time < r.origin-setUp // The wind alone can trip a rule before it exists.
				})...)
			}
		}
	}
	// Those whose times are less sure come last, so that they take no other's alert.
	again := slices.DeleteFunc(slices.Clone(r.expected), func(e expectation) bool { return !e.again })
	r.expected = append(slices.DeleteFunc(r.expected, func(e expectation) bool { return e.again }), again...)
}

// evaluate returns the raises and clears of one task that has no episode open at a time.
func (r *run) evaluate(condition *plan.Condition, farm, rule int, p stage.Partition, after sample.Time) (found []expectation) {
	end := r.origin + minute
	for _, e := range r.events {
		end = max(end, r.origin+e.At+min(e.For, 2*sample.Hour)+minute)
	}
	task := stage.New(condition, r.wholeCatalog(), farm, p, r.dataFrom)
	task.Keep(sample.Forever)
	task.Resume(after, nil)
	for _, g := range task.Inputs() {
		for run := range sample.Runs(r.model.Turbine(farm, g.Turbine).AppendRuns(nil, g.Kind, sample.Span{From: r.dataFrom, To: end})) {
			task.Feed(g.Turbine, run)
		}
	}
	for _, e := range task.Advance(end, nil) {
		if e.Type == stage.Cleared || e.Type == stage.Raised && (task.Clocked() || !r.sourceIs(farm, e.Key.Turbine, e.Time, 0, sim.Death)) {
			found = append(found, expectation{Event: e, farm: farm, rule: rule, clocked: task.Clocked(), again: e.Time <= after+plan.Tick})
		}
	}
	return found
}

// followsAnEarlyEnd reports whether a farm total's alert is exactly the one that the data causes once
// the episode before it has ended. That one may have ended early, if every copy of a member's samples
// was lost as it began: a member that the rule never saw leave casts no doubt.
func (r *run) followsAnEarlyEnd(got api.Alert) bool {
	var last api.Alert
	for _, a := range r.alerts {
		if a.Farm == got.Farm && a.Rule == got.Rule && a.Time < got.Time && a.Time > last.Time {
			last = a
		}
	}
	if r.rules[got.Rule-1] != farmTotal || last.Cleared == 0 || !r.doubtful(got.Farm, got.Rule, 0, sample.Time(last.Time), false) {
		return false
	}
	cat := r.wholeCatalog()
	condition := &lang.Check(farmTotal.text, cat, nil).Plan.Condition
	calmFrom := sample.Time(last.Cleared) - condition.Clear.For
	next := r.evaluate(condition, got.Farm, got.Rule, stage.Partitions(condition, cat, got.Farm)[0], calmFrom)
	return calmFrom >= sample.Time(last.Time) && len(next) > 0 && !next[0].again && next[0].Time == sample.Time(got.Time)
}

// clearDelay is how long a rule may take to hear of a clear by hand.
func (r *run) clearDelay(farm int, at sample.Time) sample.Time {
	delay := second + r.injectedDelay(farm, instant(at))
	for _, t := range r.troubles(farm) {
		if t.Has(at) {
			delay += second
		}
	}
	return delay
}

func (e expectation) isOf(a api.Alert) bool {
	return a.Farm == e.farm && a.Rule == e.rule && a.Turbine == e.Key.Turbine && a.Sensor == e.Key.Sensor
}

// clearedByHand returns the alerts that headquarters lists as cleared by the operator, in that order.
func (r *run) clearedByHand() []api.Alert {
	cleared := slices.DeleteFunc(slices.Clone(r.alerts), func(a api.Alert) bool { return a.ClearedBy != operator })
	slices.SortFunc(cleared, func(a, b api.Alert) int { return cmp.Compare(a.Cleared, b.Cleared) })
	return cleared
}

// sourceSpans returns when a turbine, or with zero any of a farm's, has one of some
// faults. Each span is widened by a margin.
func (r *run) sourceSpans(farm, turbine int, margin sample.Time, types ...sim.Type) (spans sample.Spans) {
	for id := 1; id <= r.turbines; id++ {
		for _, e := range r.model.Turbine(farm, id).Events() {
			if (turbine == 0 || turbine == id) && slices.Contains(types, e.Type) {
				spans = spans.Add(sample.Span{From: e.At - 1 - margin, To: e.At + e.For + margin})
			}
		}
	}
	return spans
}

func (r *run) sourceIs(farm, turbine int, at, margin sample.Time, types ...sim.Type) bool {
	return r.sourceSpans(farm, turbine, margin, types...).Meets(instant(at))
}

func instant(at sample.Time) sample.Span { return sample.Span{From: at - 1, To: at} }

// recovery is how long a farm gets to make two copies of everything again.
const recovery = 15 * second

var (
	// forgets are the faults that cost a machine its memory.
	forgets = []faultKind{kill, powerOff, wipe, oldDisk, blackout, retire}
	// hurts are all the faults that a machine of a group suffers.
	hurts = append([]faultKind{pause, isolate, deaf, mute, cutPair, slowDisk, fullDisk, addEdge, starve, stutter}, forgets...)
)

// trouble is some faults of a group's machines, from which it had no time to recover.
type trouble struct {
	sample.Span
	faults []fault
}

func (r *run) troubles(farm int) (all []trouble) {
	faults := slices.SortedFunc(slices.Values(r.faults), func(a, b fault) int { return int(a.at - b.at) })
	for _, f := range faults {
		if f.farm != farm || !f.is(hurts...) || f.isMild() {
			continue
		}
		span := sample.Span{From: r.origin + f.at - 1, To: r.origin + f.at + f.length + recovery}
		if last := len(all) - 1; last >= 0 && span.From < all[last].To {
			all[last] = trouble{all[last].Hull(span), append(all[last].faults, f)}
		} else {
			all = append(all, trouble{span, []fault{f}})
		}
	}
	return all
}

func (t trouble) count(kinds ...faultKind) (n int) {
	for _, f := range t.faults {
		if f.is(kinds...) {
			n++
		}
	}
	return n
}

// faultSpans returns when a farm has faults of some kinds, and for a while after each.
func (r *run) faultSpans(farm int, after sample.Time, kinds ...faultKind) (spans sample.Spans) {
	for _, f := range r.faults {
		if f.farm == farm && f.is(kinds...) {
			spans = spans.Add(sample.Span{From: r.origin + f.at - 1, To: r.origin + f.at + f.length + after})
		}
	}
	return spans
}

// mayLose returns the times of which every copy of a turbine's samples may be gone.
func (r *run) mayLose(farmID, turbine int) (spans sample.Spans) {
	for _, t := range r.troubles(farmID) {
		spans = spans.Union(r.lostIn(t, farmID, turbine))
	}
	return spans
}

func (r *run) lostIn(t trouble, farmID, turbine int) (spans sample.Spans) {
	var last sample.Time
	for _, f := range t.faults {
		if f.is(forgets...) {
			last = r.origin + f.at
		}
	}
	// What was only in memory, a stage's look-back included. The disks have what was wanted before that.
	inMemory := sample.Span{From: t.From - state.History - 15*second, To: last + second}
	disks := t.count(wipe, oldDisk, retire, fullDisk, slowDisk) > 0 || slices.ContainsFunc(t.faults, func(f fault) bool { return f.length == never })
	switch n := t.count(forgets...); {
	case disks && (n > 1 || t.count(blackout) > 0):
		spans = spans.Add(sample.Span{To: inMemory.To})
	case n > 1:
		spans = spans.Add(inMemory)
	case t.count(blackout) > 0:
		// Gateways send their last two minutes again, if they still have them.
		spans = spans.Add(inMemory.Clip(sample.Span{To: t.To - 2*minute}))
		if r.sourceSpans(farmID, turbine, 0, sim.Reboot, sim.Death, sim.Outage).Meets(inMemory.Hull(t.Span)) {
			spans = spans.Add(inMemory)
		}
	}
	return spans
}

// goneForGood returns the part of mayLose that an alert's cut could not get from the gateway either.
func (r *run) goneForGood(alert api.Alert, farm, turbine int) (spans sample.Spans) {
	hindered := r.sourceSpans(farm, turbine, recovery, sim.Outage)
	for _, f := range r.faults {
		ownFarm := f.farm == farm && f.is(hurts...)
		relay := alert.Farm != farm && (f.is(hurts...) || f.is(linkDown, linkDeaf, linkMute))
		if ownFarm || relay {
			hindered = hindered.Add(sample.Span{From: r.origin + f.at - recovery, To: r.origin + f.at + f.length%never + recovery})
		}
	}
	for _, t := range r.troubles(farm) {
		asked := max(sample.Time(alert.Raised), t.From)
		for _, span := range hindered {
			if span.Has(asked) {
				asked = span.To
			}
		}
		answered := asked + recovery
		forgotten := sample.Span{To: answered - 2*minute}
		for _, e := range r.model.Turbine(farm, turbine).Events() {
			if (e.Type == sim.Reboot || e.Type == sim.Death) && e.At < answered {
				forgotten.To = max(forgotten.To, e.At)
			}
		}
		lost := r.lostIn(t, farm, turbine)
		spans = spans.Union(lost.Clip(forgotten))
		for _, span := range hindered { // Nor can a sample be asked for before it is taken.
			spans = spans.Union(lost.Clip(span.Clip(sample.Span{To: span.To + recovery - 2*minute})))
		}
	}
	return spans
}

// unsent returns the times of a turbine's samples that its gateway may have taken with
// it, when it went down while its farm could acknowledge nothing.
func (r *run) unsent(farm, turbine int) (spans sample.Spans) {
	for _, t := range r.troubles(farm) {
		for _, down := range r.sourceSpans(farm, turbine, 0, sim.Reboot, sim.Death) {
			if t.Has(down.From+2*second) || t.Has(down.From) {
				spans = spans.Add(sample.Span{From: t.From - second, To: down.From})
			}
		}
	}
	return spans
}

// owed returns the times of the samples that a gateway had yet to send to a farm that had
// been dark or had stood still, when it was cut off. Rules on the clock go on without those too.
func (r *run) owed(farm, turbine int) (spans sample.Spans) {
	for _, outage := range r.sourceSpans(farm, turbine, 0, sim.Outage) {
		for _, dark := range r.faultSpans(farm, 5*second, blackout) {
			if dark.Has(outage.From) {
				spans = spans.Add(sample.Span{From: dark.From, To: outage.From})
			}
		}
		for _, f := range r.faults {
			still := sample.Span{From: r.origin + f.at, To: r.origin + f.at + f.length + 5*second}
			if f.farm == farm && f.kind == stutter && f.machine == 0 && f.longest() > second && still.Has(outage.From) {
				spans = spans.Add(still.Clip(sample.Span{From: outage.From - recovery, To: outage.From})) // It catches up between stalls.
			}
		}
	}
	return spans
}

// cameBackFromTheDead reports whether an alert's turbine was unheard for so long that
// farms had stopped holding other turbines' samples for it.
func (r *run) cameBackFromTheDead(alert api.Alert) bool {
	const replayLimit = 150 * second
	unheard := r.sourceSpans(alert.Farm, alert.Turbine, 0, sim.Outage)
	for _, t := range r.troubles(alert.Farm) {
		if unheard.Meets(t.Span) {
			unheard = unheard.Add(t.Span)
		}
	}
	return slices.ContainsFunc(unheard, func(s sample.Span) bool { return s.Len() > replayLimit && s.Has(sample.Time(alert.Time)) })
}

// overBudget reports whether a budget of zero is a true reason.
func (r *run) overBudget(reason records.Reason) bool {
	budget := map[records.Reason]*int64{records.HoldFull: r.holdMB, records.OutboxFull: r.outboxMB}[reason]
	return budget != nil && *budget == 0
}

// overrun returns the times whose samples a budget of zero may have cost: all that come
// before the end of something that held up a rule or the upload.
func (r *run) overrun(farm, turbine int) sample.Spans {
	if !r.overBudget(records.HoldFull) && !r.overBudget(records.OutboxFull) {
		return nil
	}
	delays := r.sourceSpans(farm, turbine, 0, sim.Outage, sim.Silence, sim.Reboot, sim.Death).
		Union(r.faultSpans(0, recovery, hurts...)).
		Union(r.faultSpans(farm, recovery, append([]faultKind{linkDown, linkDeaf, linkMute, linkFade, stallRule, stallChannels, lateGateway}, hurts...)...))
	if len(delays) == 0 {
		return nil
	}
	return sample.Spans{{To: delays[len(delays)-1].To}}
}

// blind returns the times at which a rule may have had no copy of a turbine's samples to read.
func (r *run) blind(farm, turbine int) sample.Spans {
	spans, held := r.unsent(farm, turbine), r.faultSpans(farm, recovery, stallRule, stallChannels)
	for _, t := range r.troubles(farm) {
		// A rule waits for its gateway to send that again, unless the gateway is silent or has forgotten.
		lost, waiting := r.lostIn(t, farm, turbine), sample.Span{From: t.From - minute, To: t.From}
		for _, f := range t.faults {
			waiting.To = max(waiting.To, r.origin+f.at+f.length%never+recovery)
		}
		for _, stall := range held {
			if !stall.Clip(waiting).Empty() {
				waiting = waiting.Hull(stall)
			}
		}
		if !r.sourceSpans(farm, turbine, 0, sim.Outage, sim.Silence, sim.Reboot, sim.Death).Meets(waiting) {
			lost = lost.Clip(sample.Span{To: waiting.To - 2*minute})
		}
		spans = spans.Union(lost)
	}
	if r.overBudget(records.OutboxFull) {
		spans = spans.Union(r.faultSpans(farm, 0, stallRule, stallChannels)).Union(r.sourceSpans(farm, turbine, 0, sim.Outage))
		for _, t := range r.troubles(farm) {
			spans = spans.Add(t.Span)
		}
	}
	return spans
}
