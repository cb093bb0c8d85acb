package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// audit is one check of the promises.
type audit struct {
	*run
	violations []string
}

func (a *audit) fail(format string, args ...any) {
	a.violations = append(a.violations, fmt.Sprintf(format, args...))
}

func (r *run) describe(a api.Alert) string {
	return fmt.Sprintf("%s (rule %d farm %d turbine %d sensor %d at %.3f s, %s)",
		a.ID, a.Rule, a.Farm, a.Turbine, a.Sensor, (sample.Time(a.Time) - r.origin).Seconds(), a.Snapshot)
}

func (r *run) relative(s sample.Span) string {
	return fmt.Sprintf("%.3f to %.3f s", (s.From - r.origin).Seconds(), (s.To - r.origin).Seconds())
}

// audit returns what is wrong now. Unless it is the last, it checks only what waiting
// could put right.
func (r *run) audit(last bool) []string {
	a := &audit{run: r}
	var err error
	if r.alerts, err = r.groups[0].api.Alerts(r.ctx, client.AlertSearch{}); err != nil {
		return []string{"headquarters lists no alerts: " + err.Error()}
	}
	slices.Reverse(r.alerts)
	if len(r.clearedByHand()) > 0 {
		r.expect()
	}
	a.checkAlerts()
	a.checkFeeds()
	stride := len(r.alerts)/16 + 1
	for i, alert := range r.alerts {
		switch {
		case !last && len(a.violations) > 0:
			return a.violations
		case alert.Revision == 0:
			a.fail("promise 3: %s is still %s", r.describe(alert), alert.State)
		case last && (i%stride == 0 || alert.State == api.Partial):
			a.checkSamples(alert)
		case alert.State == api.Partial:
			if picture, err := r.groups[0].api.Picture(r.ctx, alert.ID, 0); err != nil {
				a.fail("promise 2: %s: %v", r.describe(alert), err)
			} else {
				a.checkReasons(&picture)
			}
		}
	}
	a.checkMachines()
	if last {
		a.checkTimes()
		r.traffic.mu.Lock()
		defer r.traffic.mu.Unlock()
		a.violations = append(a.violations, r.traffic.resent...)
	}
	return a.violations
}

// doubtful reports whether faults could excuse a rule's alert at a time, or its absence.
func (r *run) doubtful(farm, rule, turbine int, at sample.Time, clocked bool) bool {
	reach := sample.Span{From: at - 15*second, To: at}
	if r.rules[rule-1].isAcross() {
		turbine = 0
	}
	return r.blind(farm, turbine).Meets(reach) || clocked && r.sourceSpans(farm, turbine, 3*second, sim.Outage).Union(r.owed(farm, turbine)).Meets(reach)
}

// checkAlerts matches headquarters' alerts, one for one, with those that the data causes.
func (a *audit) checkAlerts() {
	left := slices.Clone(a.alerts)
	take := func(e expectation, early, late sample.Time) bool {
		i := slices.IndexFunc(left, func(got api.Alert) bool {
			off := sample.Time(got.Time) - e.Time
			return e.isOf(got) && -early <= off && off <= late
		})
		if i >= 0 {
			left = slices.Delete(left, i, i+1)
		}
		return i >= 0
	}
	missed := slices.DeleteFunc(slices.Clone(a.expected), func(e expectation) bool {
		if e.again {
			delay := a.clearDelay(e.farm, e.Time)
			// Silence is counted afresh once every copy of what came before is gone.
			afresh := a.rules[e.rule-1].isOnSilence() && a.mayLose(e.farm, e.Key.Turbine).Meets(sample.Span{From: e.Time - 10*second, To: e.Time + delay})
			// Nor can a farm count the time for which it had no power.
			if rule := a.rules[e.rule-1]; rule.isOnSilence() {
				quiet := lang.Check(rule.text, a.model.Catalog(), nil).Plan.Tests[0].For
				var counted sample.Time // When the count from the last restart ends, unless another blackout comes first.
				for _, dark := range a.faultSpans(e.farm, 0, blackout) {
					if dark.To > e.Time && dark.From >= counted {
						break
					}
					if counted = dark.To + quiet; take(e, 200*milli, counted+delay-e.Time) {
						return true
					}
				}
			}
			if afresh {
				delay = 30 * second
			}
			// A farm in trouble may commit the clear only once the episode is over.
			return take(e, 200*milli, delay) || afresh || delay > second && !e.lasts
		}
		if len(a.sourceSpans(e.farm, 0, 0, sim.Clock)) > 0 {
			return take(e, 200*milli, 200*milli) // Farm time is then a measurement.
		}
		return take(e, 0, 0)
	})
	for _, e := range missed {
		if a.doubtful(e.farm, e.rule, e.Key.Turbine, e.Time, e.clocked) {
			// Only silence outlasts an anomaly, so any other alert that moves further is invented.
			late := 30 * second
			if a.rules[e.rule-1].isOnSilence() {
				late = never
			}
			take(e, 15*second, late)
		} else if i := slices.IndexFunc(left, func(got api.Alert) bool { return a.movedBySkips(e, got) }); i >= 0 {
			left = slices.Delete(left, i, i+1)
		} else {
			a.fail("promise 8: rule %d missed farm %d turbine %d sensor %d at %.3f s", e.rule, e.farm, e.Key.Turbine, e.Key.Sensor, (e.Time - a.origin).Seconds())
		}
	}
	for _, got := range left {
		at := sample.Time(got.Time)
		// A gateway that is cut off, or that takes its samples with it, is silent as far as a farm can tell.
		cutOff := a.sourceSpans(got.Farm, got.Turbine, 3*second, sim.Outage).Union(a.unsent(got.Farm, got.Turbine))
		unheard := a.rules[got.Rule-1].isOnSilence() && cutOff.Meets(sample.Span{From: at - 10*second, To: at})
		if !unheard && !a.followsAnEarlyEnd(got) {
			a.fail("promise 8: nothing caused %s", a.describe(got))
		}
	}
}

// checkFeeds compares all that any machine has shown with what headquarters has.
func (a *audit) checkFeeds() {
	a.feeds.mu.Lock()
	defer a.feeds.mu.Unlock()
	a.violations = append(a.violations, a.feeds.violations...)
	listed := map[string]api.Alert{}
	for _, alert := range a.alerts {
		listed[alert.ID] = alert
	}
	for id, h := range a.feeds.alerts {
		switch alert, ok := listed[id]; {
		case !ok:
			a.fail("promise 8: %s was shown, and headquarters lacks it", a.describe(h.first))
		case h.snapshot != "" && h.snapshot != alert.Snapshot || alert.Snapshot == "":
			a.fail("promise 1: %s was shown in snapshot %q", a.describe(alert), h.snapshot)
		case h.revision > alert.Revision || h.complete && alert.State != api.Complete:
			a.fail("promise 2: %s was shown saved at revision %d, and is %s at %d", a.describe(alert), h.revision, alert.State, alert.Revision)
		}
	}
}

// checkTimes checks how soon each alert was shown, and how soon it ended.
func (a *audit) checkTimes() {
	a.feeds.mu.Lock()
	defer a.feeds.mu.Unlock()
	for _, alert := range a.alerts {
		h, at := a.feeds.alerts[alert.ID], sample.Time(alert.Time)
		if h == nil {
			a.fail("promise 8: no feed showed %s", a.describe(alert))
			continue
		}
		// An alert that a blackout overtakes has its limit up to then, and another from the last restart.
		way, after := sample.Span{From: at, To: h.atFarm}, sample.Span{}
		for _, dark := range a.faultSpans(alert.Farm, 0, blackout) {
			if at < dark.From && dark.From <= h.atFarm {
				way.To, after = min(way.To, dark.From), sample.Span{From: dark.To, To: h.atFarm}
			}
		}
		over := func(way sample.Span, limit sample.Time) bool {
			return way.Len() > limit+a.injectedDelay(alert.Farm, way)
		}
		if limit, ok := a.alertingLimit(alert); ok && (h.atFarm == 0 || over(way, limit) || over(after, recovery+second)) {
			a.fail("promise 7: %s was shown at the farm after %.3f s", a.describe(alert), (h.atFarm - at).Seconds())
		}
		from := sample.Time(alert.Raised)
		for _, f := range a.faults {
			if f.is(linkDown, linkDeaf, linkMute) || f.is(hurts...) && f.length != never {
				from = max(from, a.origin+f.at+f.length)
			}
		}
		if h.saved == 0 || h.saved > from+deadline {
			a.fail("promise 3: %s was shown saved %.1f s after it could have been", a.describe(alert), (h.saved - from).Seconds())
		}
	}
}

// alertingLimit returns how soon an alert must be shown, unless its farm had too much trouble.
func (r *run) alertingLimit(alert api.Alert) (limit sample.Time, ok bool) {
	at := sample.Time(alert.Time)
	near, turbine := sample.Span{From: at - second, To: at + 3*second}, alert.Turbine
	limit = second
	stopped := []sim.Type{sim.Reboot, sim.Silence, sim.Death}
	if rule := r.rules[alert.Rule-1]; rule.isAcross() || rule.isOnSilence() {
		turbine = 0
		if r.sourceSpans(alert.Farm, 0, 3*second, stopped...).Meets(near) {
			// They wait that long for a source that has stopped, and as long again as it had been pausing.
			// One that stopped while the farm had no quorum gets as long as after a start.
			var pause, afresh sample.Time
			for _, f := range r.stoppedUnder(alert, near, stopped) {
				if f.kind == starve && f.paths&fromGateways != 0 {
					pause = max(pause, f.longest())
				}
				if f.stopsFarm() {
					afresh = max(afresh, r.origin+f.at+f.length+recovery-at)
				}
			}
			limit = max(limit+3*second+pause, afresh)
		}
	} else if r.sourceIs(alert.Farm, turbine, at, margin, stopped...) {
		return 0, false // A window has run on past the last sample. The others wait for their source.
	}
	for _, t := range r.troubles(alert.Farm) {
		if !t.Clip(near).Empty() {
			if limit += second; len(t.faults) > 1 || t.count(blackout) > 0 || r.edges < 3 {
				return 0, false
			}
		}
	}
	return limit, !r.faultSpans(alert.Farm, 2*second, stallRule, stallChannels).Meets(near.Hull(instant(at+limit))) &&
		!r.sourceSpans(alert.Farm, turbine, 5*second, sim.Outage).Meets(near)
}

// stoppedUnder returns the faults that were in force when one of an alert's sources stopped, if it is
// still stopped in a span and they are over by then. injectedDelay has the others.
func (r *run) stoppedUnder(alert api.Alert, span sample.Span, stopped []sim.Type) (faults []fault) {
	for id := 1; id <= r.turbines; id++ {
		if id != alert.Turbine && !r.rules[alert.Rule-1].isAcross() {
			continue
		}
		for _, down := range r.sourceSpans(alert.Farm, id, 0, stopped...) {
			for _, f := range r.faults {
				during := sample.Span{From: r.origin + f.at, To: r.origin + f.at + f.length}
				if f.farm == alert.Farm && during.Has(down.From) && during.To <= span.From && down.To > span.From {
					faults = append(faults, f)
				}
			}
		}
	}
	return faults
}

// checkMachines checks that every machine that runs has recovered, and that farms owe nothing.
func (a *audit) checkMachines() {
	whole := !slices.ContainsFunc(a.alerts, func(alert api.Alert) bool { return alert.State != api.Complete })
	for _, g := range a.groups {
		for _, m := range g.machines {
			if m.process == nil || m.retiring {
				continue
			}
			ctx, cancel := context.WithTimeout(a.ctx, time.Second)
			fleet, err := m.api.Fleet(ctx)
			cancel()
			switch {
			case err != nil || fleet.Problem != "":
				a.fail("%s has not recovered: %s %v", m.name, fleet.Problem, err)
			case g.farm != 0 && whole && fleet.Farms[0].OpenCuts > 0:
				a.fail("%s has %d open cuts, and every alert is complete", m.name, fleet.Farms[0].OpenCuts)
			}
		}
	}
}

func window(a api.Alert) sample.Span { return plan.Window(sample.Time(a.Time)) }
