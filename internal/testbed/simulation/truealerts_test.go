package simulation

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
)

// Promise 8, by true times: the alerts that stand are those that the rule would raise if every clock were right.
// They may differ only as far as the input can't settle, and then they say so.

// longestDelay is the most that docs/gateways.md lets a slow clock pass for a delay.
const longestDelay = 10 * minute

// clockErrors is how wrongly the farm has dated some samples.
type clockErrors struct {
	least, most sample.Time // Farm time minus true time.
	// settleable says that some were heard live, and yet lie over others or absurdly far back.
	settleable bool
	doubtful   bool // Some came late, or from a wrong clock, or with no time.
	needAMark  bool
}

// mayChangeAlerts reports whether the samples are out of step with each other, in a way that no farm could mend.
func (e clockErrors) mayChangeAlerts() bool { return e.most-e.least > milli && !e.settleable }

// errorsIn looks at a key's input: that which is dated in a span, or with truly, that which was taken in it.
func (a *audit) errorsIn(rule *oracle.Rule, key api.Key, span sample.Span, truly bool, ambiguous ...api.Ambiguous) clockErrors {
	e := clockErrors{least: never, most: -never}
	for _, s := range a.inputs(rule, key) {
		g, overlaps := s.gateway, s.overlaps
		if g.isDatedByFarm() {
			overlaps = s.loggedOverlaps()
		}
		for _, x := range s.readings {
			at := x.at
			if truly {
				at = x.taken
			}
			if x.sent == 0 || !span.Has(at) && !s.kind.OnChange {
				continue
			}
			isLate := x.acked == 0 || x.acked > x.taken+clockTolerance
			e.doubtful = e.doubtful || g.protocol != batch && isLate || g.untimed || g.hasWrongClock()
			// A change is wrongly in force, or wrongly not, between its two times.
			if instant(x.at).Hull(instant(x.taken)).Clip(span).Empty() {
				continue
			}
			e.least, e.most = min(e.least, x.at-x.taken), max(e.most, x.at-x.taken)
			e.needAMark = e.needAMark || x.needsAMark(x.at)
			isAbsurd := x.taken-x.at > longestDelay || x.taken-x.at > 2*nearEnough && overlaps.Meets(instant(x.at))
			e.settleable = e.settleable || isAbsurd && s.staysLiveAfter(x) && !s.isAmbiguous(x, ambiguous)
		}
	}
	return e
}

// staysLiveAfter reports whether a periodic sensor's clock went on unchanged for long enough to be measured.
func (s *sensor) staysLiveAfter(from *reading) bool {
	const enough = 20 * second
	var live sample.Span
	for _, x := range s.readings {
		isPrompt := x.acked != 0 && x.acked <= x.taken+s.gateway.every+clockTolerance
		if x.taken >= from.taken && x.boot == from.boot && x.stamp-x.taken == from.stamp-from.taken && isPrompt {
			live = live.Hull(instant(x.taken))
		}
	}
	return !s.kind.OnChange && live.Len() >= enough
}

func (a *audit) checkTrueAlerts(farm, id int, got []api.Alert) {
	o := a.offline(farm, a.rules[id-1].text, nil)
	o.truly = true
	got = slices.DeleteFunc(slices.Clone(got), func(x api.Alert) bool { return !stands(x) || o.SilentAt(severityOf(x)) })
	for _, x := range got {
		causes := sample.Span{From: sample.Time(x.Time) - o.WarmUp(), To: sample.Time(x.Time)}
		if x.Timing != "" && !a.errorsIn(o.Rule, x.Key, causes, false).doubtful {
			a.fail("promise 6, marked: %s is called %s, and its samples came in time from right clocks", a.describe(x), x.Timing)
		}
	}
	// People act in farm time, so an edit or a clear has no one meaning in true times.
	wasHandled := a.changeOf(farm, id) != nil || slices.ContainsFunc(got, func(x api.Alert) bool { return x.ClearedBy == operator })
	if wasHandled || !slices.ContainsFunc(a.inputs(o.Rule, api.Key{}), func(s *sensor) bool { return s.gateway.isDatedByFarm() }) {
		return
	}
	want := o.alerts(sample.Span{To: sample.Forever}, nil)
	for _, e := range want {
		a.checkIsRaised(o, id, e, got)
	}
	for _, x := range got {
		at := sample.Time(x.Time)
		isTrue := slices.ContainsFunc(want, func(e expectation) bool { return e.Key == x.Key && distance(e.Time, at) <= nearEnough })
		errors := a.errorsIn(o.Rule, x.Key, sample.Span{From: at - o.Leeway(severityOf(x)), To: at}, false)
		if !isTrue && x.Timing == "" && errors.needAMark {
			a.fail("promise 8, unmarked: the true times don't give %s, and it doesn't say that its samples' times are in doubt", a.describe(x))
		}
	}
}

// checkIsRaised wants an alert of the true times to stand, or to be part of one that does, no further off than its samples are.
func (a *audit) checkIsRaised(o *offline, id int, e expectation, got []api.Alert) {
	errors := a.errorsIn(o.Rule, e.Key, sample.Span{From: e.Time - o.Leeway(e.Severity), To: e.Time}, true, a.ambiguous[[2]int{o.farm, id}]...)
	due := sample.Span{From: e.Time + errors.least - second, To: e.Time + errors.most + second}
	// A value that is dated before its rule, and still holds, raises it as the rule begins.
	latest := max(due.To, min(a.began[[2]int{o.farm, id}]+second, a.origin))
	isRaised := slices.ContainsFunc(got, func(x api.Alert) bool {
		return x.Key == e.Key && sample.Time(x.Time) <= latest && (x.Active || sample.Time(x.Cleared) > due.From)
	})
	isPredated := a.isPredated(o.farm, id, e.Key, sample.Span{From: due.From - o.Leeway(e.Severity), To: due.To})
	isDue := a.isJudged(o.farm, id, e.Time) && due.To < a.horizon && (errors.settleable || !isPredated)
	if isDue && !errors.mayChangeAlerts() && !isRaised {
		a.fail("promise 8, missed: by true times, rule %d has a %v on farm %d turbine %d sensor %d at %s. Its samples are dated %v to %v s off",
			id, e.Severity, o.farm, e.Key.Turbine, e.Key.Sensor, a.when(e.Time), errors.least.Seconds(), errors.most.Seconds())
	}
}

// isPredated reports whether a rule says that it has left out samples of a key and span, since they are dated before it.
func (a *audit) isPredated(farm, rule int, key api.Key, span sample.Span) bool {
	p := a.predated[[2]int{farm, rule}]
	return p != nil && (key.Turbine == 0 || slices.Contains(p.Turbines, key.Turbine)) && !spanOf(p.Span).Clip(span).Empty()
}

// checkPredated wants each turbine that a rule lists for that to have had a field sample of that time come late.
// The span must begin with such a sample, and end by the time that the rule began, or at a clear by hand.
func (a *audit) checkPredated(farm, rule int, began sample.Time, p *api.Predated) {
	span, late, beginsWithOne := spanOf(p.Span), map[int]bool{}, false
	for _, g := range a.sent.gateways {
		if g.farm != farm || g.protocol == batch || !slices.Contains(p.Turbines, g.turbine) {
			continue
		}
		for _, s := range slices.Concat(g.kinds...) {
			for _, x := range s.readings {
				if dated := min(x.stamp, x.at); dated <= span.To && x.sent != 0 && (x.acked == 0 || x.acked > dated+clockTolerance) {
					late[g.turbine] = true
					beginsWithOne = beginsWithOne || min(distance(x.stamp, span.From), distance(x.at, span.From)) <= second
				}
			}
		}
	}
	endsIt := func(x api.Alert) bool {
		return x.Farm == farm && x.Rule == rule && x.ClearedBy == operator && distance(sample.Time(x.Cleared), span.To) <= milli
	}
	if i := slices.IndexFunc(p.Turbines, func(turbine int) bool { return !late[turbine] }); i >= 0 {
		a.fail("promise 8, unjudged: farm %d lists turbine %d as predated from %s, and its samples came in time", farm, p.Turbines[i], a.relative(span))
	} else if !beginsWithOne || span.To > began && !slices.ContainsFunc(a.listed, endsIt) {
		a.fail("promise 8, unjudged: farm %d lists %s as predated, which is more than from a late sample to its rule's start at %s", farm, a.relative(span), a.when(began))
	}
}
