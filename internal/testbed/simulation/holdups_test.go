package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Promise 7 under several faults, stalls or a blackout: each may hold an alert up for a stated time, and nothing else may.

// regrouping is how long a farm gets after an edge goes or returns, after a stall, and after its power is back.
const regrouping = 3 * second

// settling is how long after that the farm leaves gateways to find their way, before it goes on without one.
const settling = 2500 * milli

// Two delays are the test's own. A feed's client takes watcherNotices to give up a machine that has lost its power.
// A stall begins only once its request is in the audit log, or has waited auditWaits for a troubled ledger.
const watcherNotices, auditWaits = 4 * second, 5 * second

// dueAfterFaults puts an alert's time limit off to the end of the hold-ups that it runs into.
func (a *audit) dueAfterFaults(rule *oracle.Rule, alert api.Alert, due sample.Time) sample.Time {
	at := sample.Time(alert.Time)
	grace := regrouping + 8*sample.Time(a.sync+a.jitter) // An election, a view and the alert's commit each wait for disks.
	if rule.AcrossTurbines() || rule.Silent() || a.outlastsItsSource(rule, alert) {
		grace += settling
	}
	due += a.clearsCommit(alert)
	var holdUps sample.Spans
	for _, span := range a.holdUps(rule, alert) {
		holdUps = holdUps.Add(sample.Span{From: span.From, To: span.To + grace})
	}
	for _, span := range holdUps {
		if span.From < due && span.To > at {
			due = max(due, span.To)
		}
	}
	return due
}

// clearsCommit returns how long slow disks may have held up the clear by hand after which an alert was raised again.
func (a *audit) clearsCommit(alert api.Alert) (took sample.Time) {
	justBefore := sample.Span{From: sample.Time(alert.Time) - 2*second, To: sample.Time(alert.Time)}
	followsAClear := slices.ContainsFunc(a.listed, func(x api.Alert) bool {
		return x.ClearedBy == operator && x.Rule == alert.Rule && x.Key == alert.Key && justBefore.Has(sample.Time(x.Cleared))
	})
	for _, f := range a.troubles(alert.Farm, justBefore) {
		if followsAClear && f.kind == slowDisk {
			took = max(took, 4*f.longest())
		}
	}
	return took
}

// holdUps returns the moments at which a farm's edges change, and the spans in which it can't raise an alert.
func (a *audit) holdUps(rule *oracle.Rule, alert api.Alert) sample.Spans {
	var spans sample.Spans
	for _, away := range a.allAway(alert.Farm) {
		spans = spans.Add(away.Hull(instant(away.From + watcherNotices - regrouping + second)))
	}
	for _, s := range a.inputs(rule, alert.Key) { // What a fault has kept waiting, its gateway may then be unable to send.
		spans = spans.Union(s.gateway.during(sim.Outage))
	}
	var changes sample.Spans
	for _, f := range a.faults {
		if !f.troubles(alert.Farm) || a.stallsOthers(f, rule, alert) {
			continue
		}
		lasts := a.spanOfFault(f)
		for _, still := range a.allAway(f.farm).Union(a.severalAway(f.farm)) {
			if f.is(addEdge, retire) && still.Has(lasts.From) && still.Len() < never { // It takes effect once the farm has regrouped.
				changes = changes.Add(sample.Span{From: still.To, To: still.To + regrouping})
			}
		}
		changes = changes.Add(instant(lasts.From)).Add(instant(lasts.To))
		if f.is(stallRule, stallChannels) && len(a.troubles(f.farm, instant(lasts.From+1))) > 1 {
			lasts.To += auditWaits
		}
		if f.is(stallRule, stallChannels, starve, stutter, overload) {
			spans = spans.Add(lasts)
		}
	}
	// With two edges away, the rest may lack input from before the last change, and can't know what other gateways send.
	at := sample.Time(alert.Time)
	read := sample.Span{From: at - a.lookBack(rule, alert), To: at + second}
	if rule.AcrossTurbines() || rule.Silent() || changes.Meets(read) {
		spans = spans.Union(a.severalAway(alert.Farm))
	}
	if rule.Silent() && a.mayLackQuorum(alert.Farm).Meets(sample.Span{From: at - a.longestSilence(), To: at}) {
		spans = spans.Union(a.lasting(alert.Farm, ofOneEdge...)) // Each edge then knows alone what it heard.
	}
	return spans.Union(changes)
}

// stallsOthers reports whether a fault is the stall of another rule, or of channels that an alert doesn't read.
func (a *audit) stallsOthers(f fault, rule *oracle.Rule, alert api.Alert) bool {
	key := alert.Key
	if rule.AcrossTurbines() {
		key = api.Key{}
	}
	isStalled := func(s *sensor) bool {
		return (f.turbine == 0 || f.turbine == s.Turbine) && (f.component == "" || f.component == s.kind.Component)
	}
	return f.kind == stallRule && f.rule != 0 && f.rule != alert.Rule || f.kind == stallChannels && !slices.ContainsFunc(a.inputs(rule, key), isStalled)
}

func (r *run) mayLackQuorum(farm int) sample.Spans {
	return r.severalAway(farm).Union(r.lasting(farm, starve, stutter, overload))
}

// lasting returns when a farm has some kinds of fault.
func (r *run) lasting(farm int, kinds ...faultKind) (spans sample.Spans) {
	for _, f := range r.faults {
		if f.farm == farm && f.is(kinds...) {
			spans = spans.Add(r.spanOfFault(f))
		}
	}
	return spans
}

func (r *run) spanOfFault(f fault) sample.Span {
	return sample.Span{From: r.origin + f.at, To: r.origin + f.at + f.length}
}

func (a *audit) readsASwitch(rule *oracle.Rule, alert api.Alert) bool {
	return slices.ContainsFunc(a.inputs(rule, alert.Key), func(s *sensor) bool { return s.kind.OnChange })
}

// lookBack returns how much of the past an alert is raised from.
func (a *audit) lookBack(rule *oracle.Rule, alert api.Alert) sample.Time {
	if a.readsASwitch(rule, alert) {
		return sample.Hour
	}
	isPlainLimit := len(rule.Steps) == 0 && !slices.ContainsFunc(rule.Tests, func(t plan.Test) bool { return t.For > 0 })
	if isPlainLimit {
		return beat
	}
	return rule.WarmUp()
}

// severalAway returns when two of a farm's edges have faults, or one of a farm that has no third.
func (r *run) severalAway(farm int) (several sample.Spans) {
	var some sample.Spans
	for _, f := range r.faults {
		if f.farm != farm || !f.is(ofOneEdge...) {
			continue
		}
		lasts := sample.Spans{r.spanOfFault(f)}
		for _, trouble := range r.lasting(farm, ofOneEdge...) {
			// A lost disk takes a while to fill again, and can't be until the others are back.
			if f.is(wipe, oldDisk) && trouble.From < r.spanOfFault(f).To+recovery {
				lasts[0].To = max(lasts[0].To, trouble.To)
			}
		}
		if r.edges < 3 {
			some = some.Union(lasts)
		}
		several = several.Union(lasts.Minus(lasts.Minus(some)))
		some = some.Union(lasts)
	}
	return several
}

// untilQuorum returns the time from a fault's end in which half of the farm's other edges are away, if they are then.
func (r *run) untilQuorum(f fault) sample.Span {
	back := r.spanOfFault(f).To
	for end := back; ; {
		away, next := map[int]bool{}, sample.Forever
		for _, other := range r.faults {
			lasts := r.spanOfFault(other)
			if other.farm == f.farm && other.machine != f.machine && other.hidesAnEdge() && lasts.Has(end+1) {
				away[other.machine], next = true, min(next, lasts.To)
			}
		}
		if 2*len(away) < r.edges-1 || len(away) == 0 {
			return sample.Span{From: back, To: end}
		}
		end = next
	}
}
