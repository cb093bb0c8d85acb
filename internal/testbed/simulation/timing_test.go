package simulation

import (
	"cmp"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// recovery is how long a farm gets to find its feet after a fault of its machines.
const recovery = 15 * second

// hurts are the faults that a machine of a group suffers, and ofOneEdge those of them that leave the others sound.
var (
	ofOneEdge = []faultKind{kill, powerOff, wipe, oldDisk, retire, pause, isolate, deaf, mute, cutPair, slowDisk, slowProcessor, slowNetwork, fullDisk, addEdge}
	hurts     = slices.Concat(ofOneEdge, []faultKind{blackout, starve, stutter, overload})
)

// hidesAnEdge reports whether a fault can keep from the others what an edge has taken.
func (f fault) hidesAnEdge() bool {
	return f.is(kill, powerOff, pause, isolate, deaf, mute, cutPair, stutter, slowProcessor, slowNetwork)
}

func (f fault) troubles(farm int) bool {
	return f.farm == farm && (f.is(hurts...) || f.is(stallRule, stallChannels))
}

// troubles returns the faults of a farm's machines and rules that bear on a span. A machine that has gone for good always does.
func (r *run) troubles(farm int, span sample.Span) []fault {
	return slices.DeleteFunc(slices.Clone(r.faults), func(f fault) bool {
		return !f.troubles(farm) || span.Clip(sample.Span{From: r.origin + f.at - 1, To: r.origin + f.at + f.length + recovery}).Empty()
	})
}

// troubled returns when a farm's machines or rules have faults, or are recovering. "A fault may cost time."
// A machine that has gone for good is no trouble once the farm has recovered.
func (r *run) troubled(farm int) (spans sample.Spans) {
	for _, f := range r.faults {
		if f.troubles(farm) {
			spans = spans.Add(sample.Span{From: r.origin + f.at - 1, To: r.origin + f.at + f.length%never + recovery})
		}
	}
	return spans
}

// allAway returns when no edge of a farm can listen.
func (r *run) allAway(farm int) sample.Spans {
	all := sample.Spans{{To: sample.Forever}}
	for machine := 1; machine <= r.edges; machine++ {
		var away sample.Spans
		for _, f := range r.faults {
			isAway := f.kind == blackout || f.is(kill, powerOff, wipe, oldDisk, pause, stutter) && (f.machine == machine || f.machine == 0)
			if f.farm == farm && isAway {
				away = away.Add(sample.Span{From: r.origin + f.at - 1, To: r.origin + f.at + f.length})
			}
			if f.farm == farm && f.kind == wipe && f.machine == machine { // It has no catalogue or rules until it meets a quorum.
				away = away.Add(r.untilQuorum(f))
			}
		}
		all = all.Minus(all.Minus(away))
	}
	return all
}

// checkTimes checks how soon each alert was shown (promise 7), and how soon it ended (promise 3).
func (a *audit) checkTimes() {
	a.feeds.mu.Lock()
	defer a.feeds.mu.Unlock()
	faults := slices.SortedFunc(slices.Values(a.faults), func(a, b fault) int { return cmp.Compare(a.at, b.at) })
	for _, alert := range a.listed {
		h := a.feeds.alerts[alert.ID]
		if h == nil {
			a.fail("promise 8, shown: no feed showed %s", a.describe(alert))
			continue
		}
		if stands(alert) && !a.unjudged[[2]int{alert.Farm, alert.Rule}].Meets(instant(sample.Time(alert.Time))) {
			a.checkShownInTime(alert, h)
		}
		if hasFixedOrder && !a.lacksARoute {
			a.checkReachedInTime(alert, h)
		}
		from := a.connectedFrom(alert, h, faults)
		if h.saved == 0 || h.saved > from+deadline {
			a.fail("promise 3, late: %s was shown saved at %s, and its farm was connected from %s", a.describe(alert), a.when(h.saved), a.when(from))
		}
	}
}

// redial is how long docs/promises.md gives an alert to reach headquarters, when a machine that held the link has failed.
const redial = 11300 * milli

// connectedFrom returns when an alert's five minutes begin. They begin again when its farm's link, or headquarters as a whole, returns.
// Any other fault counts only until headquarters has the alert: while it stops the edge that showed it, or else for one redial.
// So a lost quorum earns no more time than that, and a machine that never returns earns none. faults must be sorted by time.
func (a *audit) connectedFrom(alert api.Alert, h *history, faults []fault) sample.Time {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.farm != 0 && f.farm != alert.Farm || f.length == never })
	from := sample.Time(alert.Raised)
	for _, f := range faults {
		if (f.is(linkDown, linkDeaf, linkMute) || a.stopsHeadquarters(f)) && a.origin+f.at < from+deadline {
			from = max(from, a.origin+f.at+f.length)
		}
	}
	for _, f := range faults {
		if !f.is(hurts...) || a.origin+f.at >= min(h.atHQ, from+deadline) {
			continue
		}
		until := min(h.atHQ, a.origin+f.at+f.length)
		if !a.mayStop(f, h.firstOn) {
			until = min(until, max(from, a.origin+f.at)+redial)
		}
		from = max(from, until)
	}
	return from
}

// stopsHeadquarters reports whether a fault can leave headquarters without a sound majority.
func (r *run) stopsHeadquarters(f fault) bool {
	if f.farm != 0 || !f.is(hurts...) {
		return false
	}
	return r.hq < 3 || !f.is(ofOneEdge...) || slices.ContainsFunc(r.faults, func(other fault) bool {
		return other != f && other.farm == 0 && other.is(hurts...) && other.at <= f.at+f.length && f.at <= other.at+other.length
	})
}

// mayStop reports whether a fault can keep an edge from using the link.
func (r *run) mayStop(f fault, edge *machine) bool {
	if f.farm == 0 || f.is(isolate, deaf, mute, cutPair, addEdge) {
		return false
	}
	return f.machine <= 0 || slices.Index(r.groups[f.farm].machines, edge) == f.machine-1
}

// checkShownInTime wants an alert at its farm within a second of its input, or two if one of the farm's edges has a fault.
// Worse faults can put that off.
func (a *audit) checkShownInTime(alert api.Alert, h *history) {
	at, rule := sample.Time(alert.Time), a.ruleOn(alert.Farm, a.rules[alert.Rule-1].text)
	due := max(a.inputSent(rule, alert), a.clockShown) + second + 4*sample.Time(a.sync+a.jitter)
	if change := a.changeOf(alert.Farm, alert.Rule); change != nil && change.Has(at-restartSlack) {
		due = max(due, change.To+second)
	}
	for _, s := range a.inputs(rule, alert.Key) {
		if misdated := s.misdated(); misdated.Meets(instant(at)) { // Only the end of its backlog shows its time.
			due = max(due, misdated[len(misdated)-1].To)
		}
	}
	if a.hadBacklog(rule, alert) {
		due += replay
	}
	met := a.troubles(alert.Farm, sample.Span{From: min(at, due) - second, To: due + second})
	met = slices.DeleteFunc(met, func(f fault) bool { return a.stallsOthers(f, rule, alert) })
	if len(met) > 0 {
		due += second
	}
	if len(met) > 0 && a.outlastsItsSource(rule, alert) {
		due += findingAnEdge
	}
	isSimple := len(met) == 0 || len(met) == 1 && met[0].is(ofOneEdge...) && a.edges >= 3
	if !isSimple {
		due = a.dueAfterFaults(rule, alert, due)
	}
	if back := a.strandedUntil(rule, alert); back != 0 {
		due = max(due, min(back, a.forerunnerStoodUntil(rule, alert, due))+regrouping)
	}
	if h.atFarm == 0 && due < sample.Now() || h.atFarm > due {
		a.fail("promise 7, late: %s was shown at its farm at %s, and was due by %s", a.describe(alert), a.when(h.atFarm), a.when(due))
	}
}

// strandedUntil returns when an edge came back that may alone have had some of an alert's input, or zero.
// That was sent while the edge was hidden but running, and its gateway forgot it with no acknowledgement.
func (a *audit) strandedUntil(rule *oracle.Rule, alert api.Alert) (back sample.Time) {
	at := sample.Time(alert.Time)
	for _, s := range a.inputs(rule, alert.Key) {
		for _, x := range s.in(sample.Span{From: at - max(rule.LookBack(), beat), To: at}) {
			for _, f := range a.faults {
				hidden := a.spanOfFault(f)
				if x.acked == 0 && x.abandoned != 0 && x.kept() && f.farm == alert.Farm && f.hidesAnEdge() && !f.is(kill, powerOff) && f.length != never && hidden.Has(x.sent) {
					back = max(back, hidden.To)
				}
			}
		}
	}
	return back
}

// forerunnerStoodUntil returns when a farm withdrew the alert whose place another has taken, or zero if it had shown none by some time.
// It had the input of both by then.
func (a *audit) forerunnerStoodUntil(rule *oracle.Rule, alert api.Alert, shownBy sample.Time) (until sample.Time) {
	for _, x := range a.listed {
		h := a.feeds.alerts[x.ID]
		isNear := distance(sample.Time(x.Time), sample.Time(alert.Time)) <= max(rule.LookBack(), beat)
		if x.Standing == api.Withdrawn && x.Rule == alert.Rule && x.Farm == alert.Farm && x.Key == alert.Key && isNear && h != nil && h.atFarm != 0 && h.atFarm <= shownBy {
			until = max(until, cmp.Or(h.withdrawnAtFarm, sample.Forever))
		}
	}
	return until
}

// findingAnEdge is how long a farm may take a stopped source for one that is looking for another edge.
const findingAnEdge = 8 * second

// outlastsItsSource reports whether one turbine's window has run on past its last sample. Only the clock can raise that alert.
func (a *audit) outlastsItsSource(rule *oracle.Rule, alert api.Alert) bool {
	return !rule.AcrossTurbines() && !rule.Silent() && slices.ContainsFunc(a.inputs(rule, alert.Key), func(s *sensor) bool {
		return s.gateway.during(sim.Reboot, sim.Silence, sim.Death).Meets(instant(sample.Time(alert.Time)))
	})
}

// replay is how much longer docs/promises.md gives an alert whose input came out of turn.
const replay = 3 * second

// hadBacklog reports whether a gateway of an alert's input had been away in the time that its rule may look back over.
func (a *audit) hadBacklog(rule *oracle.Rule, alert api.Alert) bool {
	at := sample.Time(alert.Time)
	read := sample.Span{From: at - rule.WarmUp(), To: at + 3*second}
	return slices.ContainsFunc(a.inputs(rule, alert.Key), func(s *sensor) bool {
		return s.gateway.during(sim.Outage, sim.Reboot).Meets(read)
	})
}

// inputSent returns when a farm had all that it needs to raise an alert, or had waited long enough to go on without.
func (a *audit) inputSent(rule *oracle.Rule, alert api.Alert) sample.Time {
	const wait = 3 * second // About 2 s for a laggard, and a beat.
	at := sample.Time(alert.Time)
	if rule.SilentAt(severityOf(alert)) {
		return at + wait + a.lateness(rule, alert)
	}
	ready := at
	for _, s := range a.inputs(rule, alert.Key) {
		next := s.in(sample.Span{From: at - 1, To: at + wait})
		isSteady := len(next) > 0 && next[0].acked != 0 && next[0].at < at+beat && !s.kind.OnChange
		if !isSteady {
			ready = max(ready, at+wait+s.gateway.every)
		}
		for _, away := range s.gateway.during(sim.Outage) {
			if s.kind.OnChange && away.Has(at) { // Only its gateway's return shows that the value had not changed.
				ready = max(ready, away.To+s.gateway.every)
			}
		}
		through := at
		if len(next) > 0 {
			through = next[0].at
		}
		ready = max(ready, a.allReached(s, through))
	}
	return ready
}

// lateness returns how much later than its own time the last sample before a silence may have come.
func (a *audit) lateness(rule *oracle.Rule, alert api.Alert) (late sample.Time) {
	for _, s := range a.inputs(rule, alert.Key) {
		if n := s.through(sample.Time(alert.Time)); n > 0 {
			late = max(late, a.allReached(s, sample.Time(alert.Time))-s.readings[n-1].at)
		}
	}
	return late
}

// allReached returns when the last of a sensor's samples up to a farm time got to the farm.
func (a *audit) allReached(s *sensor, through sample.Time) sample.Time {
	if a.reachedBy[s] == nil {
		by, troubled, connecting := []sample.Time{0}, a.troubled(s.Farm), s.gateway.during(sim.Outage, sim.Reboot)
		for i, x := range s.readings {
			by = append(by, max(by[i], a.reached(x, troubled, connecting)))
		}
		a.reachedBy[s] = by
	}
	return a.reachedBy[s][s.through(through)]
}

// reached returns when a sample got to the farm. That is when it was sent, unless its gateway had first to connect, or its path is slow.
func (a *audit) reached(x *reading, troubled, connecting sample.Spans) sample.Time {
	lately := sample.Span{From: x.sent - recovery, To: x.sent}
	// The Go client leaves a failed edge at once. A field gateway takes its own time.
	seeksEdge := x.sensor.gateway.protocol != batch && troubled.Meets(sample.Span{From: x.sent - 1, To: x.acked})
	if a.gatewayBits > 0 || connecting.Meets(lately) || seeksEdge {
		return max(x.sent, x.acked, x.abandoned)
	}
	return x.sent
}

// An edge is muted from 20 to 70 s, and the alert is of about 37 s. One of its samples is then said to have had another fate.
func TestChecksWaitForAHiddenEdgeOnlyIfItAloneHadInput(t *testing.T) {
	s := small(rolling)
	s.turbines = 1
	s.trip(rolling, 1, 1, 30*second)
	s.add(away(mute, 3, 20_000, 70_000))
	play(t, s, nil, func(r *run) {
		r.sent.mu.Lock()
		defer r.sent.mu.Unlock()
		a, alert := r.newAudit(), r.alerts[0]
		rule, at := a.ruleOn(1, rolling.text), sample.Time(alert.Time)
		for _, c := range []struct {
			before                  sample.Time
			isAcked, isKept, counts bool
		}{{second, false, true, true}, {second, true, true, false}, {second, false, false, false}, {14 * second, false, true, false}} {
			x := a.inputs(rule, alert.Key)[0].in(sample.Span{From: at - c.before, To: at})[0]
			was := *x
			if x.shown = c.isKept; !c.isAcked {
				x.acked, x.abandoned = 0, at
			}
			if back := a.strandedUntil(rule, alert); c.counts != (back == r.origin+70*second) {
				r.Errorf("with %+v, the checks wait until %s", c, a.when(back))
			}
			*x = was
		}

		r.feeds.mu.Lock()
		defer r.feeds.mu.Unlock()
		x, forerunner, listed := a.inputs(rule, alert.Key)[0].in(sample.Span{From: at - second, To: at})[0], alert, r.listed
		was := *x
		defer func() { *x, r.listed, r.faults[0].kind = was, listed, mute; delete(r.feeds.alerts, forerunner.ID) }()
		x.shown, x.acked, x.abandoned = true, 0, at
		forerunner.ID, forerunner.Standing = "forerunner", api.Withdrawn
		r.listed = append(slices.Clip(listed), forerunner)
		for name, c := range map[string]struct {
			kind             faultKind
			shown, withdrawn sample.Time
			isLate           bool
		}{
			"its forerunner stood until then": {mute, at, r.origin + 71*second, false},
			"that was never shown":            {mute, 0, 0, true},
			"that was withdrawn long before":  {mute, at, r.origin + 50*second, true},
			"the edge was dead":               {kill, at, r.origin + 71*second, true},
		} {
			a.violations, r.faults[0].kind, r.feeds.alerts[forerunner.ID] = nil, c.kind, &history{atFarm: c.shown, withdrawnAtFarm: c.withdrawn}
			if a.checkShownInTime(alert, &history{atFarm: r.origin + 71*second}); c.isLate != (len(a.violations) > 0) {
				r.Errorf("it is shown at 71 s, and %s: %q", name, a.violations)
			}
		}
	})
}
