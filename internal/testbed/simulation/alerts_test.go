package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// Promise 8: the alerts that stand are exactly those of an offline run over the samples kept.
//
// Two things that decide them are not known outside the farm: which unacknowledged samples it
// kept, and the instant at which an edit took effect. So there must be some choice of those
// with which the alerts are exactly right.

func stands(a api.Alert) bool { return a.Standing != api.Withdrawn }

func severityOf(a api.Alert) plan.Severity {
	return plan.Severity(slices.Index([]string{"none", "warn", "alert", "critical"}, a.Severity))
}

// awaitsQuorum reports whether an alert's farm can't yet commit it.
func (r *run) awaitsQuorum(a api.Alert) bool { return a.Snapshot == "" && !r.hasQuorum(a.Farm) }

func (a *audit) checkAlerts() {
	for _, alert := range a.listed {
		switch {
		case alert.Standing == api.Provisional && !a.awaitsQuorum(alert):
			a.fail("promise 8, provisional: %s is still provisional", a.describe(alert))
		case !stands(alert) && alert.Active:
			a.fail("promise 8, episode: %s is withdrawn, and still active", a.describe(alert))
		case alert.Standing == api.Confirmed && (hasFixedOrder || a.isForged):
			a.checkWithout(alert)
		}
	}
	for farm := 1; farm <= a.farms; farm++ {
		for rule := 1; rule <= len(a.rules); rule++ {
			a.checkUnjudged(farm, rule)
			got := slices.DeleteFunc(slices.Clone(a.listed), func(x api.Alert) bool { return x.Farm != farm || x.Rule != rule })
			a.violations = append(a.violations, a.bestFit(farm, rule, got)...)
			a.checkTrueAlerts(farm, rule, got)
			a.checkSilences(farm, rule, got)
		}
	}
}

// fetchUnjudged asks headquarters which spans the farms have declared unjudged.
func (a *audit) fetchUnjudged() {
	rules, err := a.groups[0].api.Rules(a.ctx)
	if err != nil {
		a.fail("recovery, machine: headquarters lists no rules: %v", err)
	}
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	for _, rule := range rules {
		for _, farm := range rule.Coverage.Farms {
			a.takeCoverage(rule.ID, &farm)
		}
	}
}

// takeCoverage notes the spans that a budget has left unjudged. Those of a lost disk or a deaf farm must be true, and excuse no missed alert.
// One in which a gateway was held back must be true too, and only puts a silence off.
func (a *audit) takeCoverage(rule int, farm *api.FarmCoverage) {
	key := [2]int{farm.Farm, rule}
	a.began[key] = sample.Time(farm.Since)
	var lostDisks sample.Spans
	for _, span := range farm.LostDisks {
		a.checkLostDisk(farm.Farm, spanOf(span))
		lostDisks = lostDisks.Add(spanOf(span))
	}
	for _, span := range farm.Unjudged {
		switch {
		case lostDisks.Covers(spanOf(span)):
		case !isZero(a.holdMB) && a.mayBeUnheard(farm.Farm, rule).Union(a.mayBeHeld(farm.Farm, rule, api.Key{})).Covers(spanOf(span)):
			a.held[key] = a.held[key].Union(sample.Spans{spanOf(span)}.Minus(a.mayBeHeld(farm.Farm, rule, api.Key{}).Holes(spanOf(span))))
		default:
			a.unjudged[key] = a.unjudged[key].Add(spanOf(span))
		}
	}
	a.ambiguous[key] = farm.Ambiguous
	for _, listed := range farm.Ambiguous {
		a.checkAmbiguous(farm.Farm, rule, listed)
	}
	if a.predated[key] = farm.Predated; farm.Predated != nil {
		a.checkPredated(farm.Farm, rule, a.began[key], farm.Predated)
	}
}

func (a *audit) checkUnjudged(farm, rule int) {
	if spans := a.unjudged[[2]int{farm, rule}]; len(spans) > 0 && !isZero(a.holdMB) {
		a.fail("promise 8, unjudged: farm %d has not judged rule %d from %s, and its budget has room", farm, rule, a.relative(spans[0]))
	}
}

// isJudged reports whether a rule owes the right alerts for a time. It may not have been in force before the origin,
// and the wind alone can trip one.
func (a *audit) isJudged(farm, rule int, at sample.Time) bool {
	return at > a.origin && !a.unjudged[[2]int{farm, rule}].Meets(instant(at))
}

// bestFit returns what is wrong with a rule's alerts, on the guess that suits them best.
func (a *audit) bestFit(farm, rule int, got []api.Alert) []string {
	best, all := guess{}, guess{}
	wrong := a.fit(farm, rule, got, best)
	for _, doubt := range a.doubts(farm, rule) {
		all[doubt.start] = sample.Forever
		for _, cut := range doubt.cuts {
			if len(wrong) == 0 {
				return nil
			}
			next := maps.Clone(best)
			next[doubt.start] = cut
			if left := a.fit(farm, rule, got, next); len(left) < len(wrong) {
				best, wrong = next, left
			}
		}
	}
	// The farm may have had all that was sent, though no one gateway's share of that fits any better.
	if len(wrong) > 0 && len(all) > 1 && len(a.fit(farm, rule, got, all)) == 0 {
		return nil
	}
	return wrong
}

// doubt is the true times at which the farm may have stopped getting one start's samples.
type doubt struct {
	start
	cuts []sample.Time
}

func (a *audit) doubts(farm, rule int) (all []doubt) {
	const most = 40 // The farm seldom has more than a few seconds that it has not acknowledged.
	for _, s := range a.inputs(a.ruleOn(farm, a.rules[rule-1].text), api.Key{}) {
		for _, x := range slices.Concat(s.readings, s.restatements) {
			if !x.inDoubt() || x.at > a.horizon {
				continue
			}
			from, cut := start{s.gateway, x.boot}, s.gateway.model.BatchEnd(x.taken)
			i := slices.IndexFunc(all, func(d doubt) bool { return d.start == from })
			if i < 0 {
				i, all = len(all), append(all, doubt{from, []sample.Time{sample.Forever}})
			}
			if len(all[i].cuts) < most && !slices.Contains(all[i].cuts, cut) {
				all[i].cuts = append(all[i].cuts, cut)
			}
		}
	}
	return all
}

// fit compares a rule's alerts with the offline run's, on one guess and the time of its edit that suits them best.
func (a *audit) fit(farm, rule int, got []api.Alert, g guess) (wrong []string) {
	var clears []oracle.Clear
	for _, x := range got {
		if x.ClearedBy != operator {
			continue
		}
		clear := oracle.Clear{Key: x.Key, Raised: sample.Time(x.Time), At: sample.Time(x.Cleared)}
		if !stands(x) { // The person's word holds for the episode that is in its place.
			clear.Raised = min(clear.At, clear.Raised+a.ruleOn(farm, a.rules[rule-1].text).Leeway(severityOf(x)))
		}
		clears = append(clears, clear)
	}
	first, change := a.offline(farm, a.rules[rule-1].text, g), a.changeOf(farm, rule)
	if change == nil {
		return a.match(first, rule, first.sinceAdded(sample.Forever, clears, got), got)
	}
	if change.To == sample.Forever {
		return []string{fmt.Sprintf("recovery, edit: farm %d doesn't show the change of rule %d, asked for at %s", farm, rule, a.when(change.From))}
	}
	times := []sample.Time{change.From, change.To}
	for _, x := range got {
		for _, t := range []api.Time{x.Time - 1, x.Time, x.Cleared} {
			if change.Has(sample.Time(t)) {
				times = append(times, sample.Time(t))
			}
		}
		// On a fast clock, an alert that was raised before the edit can be dated after it. The edit then counts from there.
		if sample.Time(x.Raised) <= change.To && sample.Time(x.Time) > change.To {
			times = append(times, sample.Time(x.Time))
		}
	}
	var edited *offline
	if change.text != "" {
		edited = a.offline(farm, change.text, g)
	}
	for i, at := range times {
		want := first.sinceAdded(at, clears, got)
		if edited != nil {
			want = append(want, edited.alerts(sample.Span{From: at, To: sample.Forever}, clears)...)
		}
		if left := a.match(first, rule, want, got); i == 0 || len(left) < len(wrong) {
			wrong = left
		}
	}
	return wrong
}

// sinceAdded returns a rule's alerts up to a time. It was added before the origin, at an instant that only its farm knows.
// An episode from back then that has no alert was before that, so its key is judged afresh from the origin.
func (o *offline) sinceAdded(until sample.Time, clears []oracle.Clear, got []api.Alert) []expectation {
	want, afresh := o.alerts(sample.Span{To: until}, clears), map[api.Key]bool{}
	for _, e := range want {
		if e.Time <= o.origin && e.Until > o.origin && !slices.ContainsFunc(got, func(x api.Alert) bool {
			return stands(x) && x.Key == e.Key && sample.Time(x.Time) <= o.origin
		}) {
			afresh[e.Key] = true
		}
	}
	if len(afresh) == 0 {
		return want
	}
	later := slices.DeleteFunc(o.alerts(sample.Span{From: o.origin, To: until}, clears), func(e expectation) bool { return !afresh[e.Key] })
	return append(slices.DeleteFunc(want, func(e expectation) bool { return afresh[e.Key] }), later...)
}

// match pairs expected alerts with those that stand, one for one.
func (a *audit) match(o *offline, rule int, want []expectation, got []api.Alert) (wrong []string) {
	byKey, paired := map[api.Key][]*api.Alert{}, map[*api.Alert]bool{}
	var standing []*api.Alert
	for i, x := range got {
		if stands(x) && !o.SilentAt(severityOf(x)) {
			byKey[x.Key], standing = append(byKey[x.Key], &got[i]), append(standing, &got[i])
		}
	}
	for _, e := range want {
		i := slices.IndexFunc(byKey[e.Key], func(x *api.Alert) bool {
			return e.earliest <= sample.Time(x.Time) && sample.Time(x.Time) <= e.latest && severityOf(*x) == e.Severity && !paired[x]
		})
		if i >= 0 {
			paired[byKey[e.Key][i]] = true
			wrong = append(wrong, a.compareAlert(o, e, *byKey[e.Key][i])...)
		} else if a.isJudged(o.farm, rule, e.Time) {
			wrong = append(wrong, fmt.Sprintf("promise 8, missed: rule %d has no %v on farm %d turbine %d sensor %d at %s, with the value %v%s",
				rule, e.Severity, o.farm, e.Key.Turbine, e.Key.Sensor, a.when(e.Time), e.Value, e.why))
		}
	}
	for _, x := range standing {
		if !paired[x] && a.isJudged(o.farm, rule, sample.Time(x.Time)) {
			wrong = append(wrong, "promise 8, invented: the samples kept don't cause "+a.describe(*x))
		}
	}
	return wrong
}

// compareAlert checks an alert's value, and that it is active only while its episode lasts.
func (a *audit) compareAlert(o *offline, want expectation, got api.Alert) (wrong []string) {
	hasValue := !math.IsNaN(want.Value) && !a.unjudged[[2]int{got.Farm, got.Rule}].Meets(instant(want.Time))
	if hasValue && !o.Agree(len(o.Steps), want.Value, float64(got.Value)) {
		wrong = append(wrong, fmt.Sprintf("promise 8, value: %s has the value %v, and the samples kept give %v%s", a.describe(got), float64(got.Value), want.Value, want.why))
	}
	hasEnded := want.Until < a.horizon-5*second
	// If its end was never judged, only later values can show that the fault has passed.
	hasDied := func(s *sensor) bool { return len(s.gateway.during(sim.Death)) > 0 }
	isUnknowable := !a.isJudged(got.Farm, got.Rule, want.Until) && slices.ContainsFunc(a.inputs(o.Rule, got.Key), hasDied)
	if hasEnded && got.Active && !got.Unchecked && !isUnknowable {
		wrong = append(wrong, fmt.Sprintf("promise 8, episode: %s is active, and its episode ended at %s", a.describe(got), a.when(want.Until)))
	}
	endedEarly := !got.Active && got.ClearedBy == "" && sample.Time(got.Cleared) < min(want.Until, a.horizon)-second
	if endedEarly && a.isJudged(got.Farm, got.Rule, sample.Time(got.Cleared)) && want.earliest == want.latest && a.changeOf(got.Farm, got.Rule) == nil {
		wrong = append(wrong, fmt.Sprintf("promise 8, episode: %s ended at %s, and its episode ends at %s", a.describe(got), a.when(sample.Time(got.Cleared)), a.when(want.Until)))
	}
	return wrong
}
