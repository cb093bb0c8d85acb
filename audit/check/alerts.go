package check

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// subject is what an episode is of.
type subject struct {
	rule int
	key  api.Key
}

// checkAlerts compares the alerts that stand with the offline run (promise 8).
func (j *judge) checkAlerts() {
	unmatched := map[subject][]*alert{}
	for _, a := range j.alerts {
		if a.stands() && j.rules[a.Rule].Silent == 0 {
			s := subject{a.Rule, a.Key}
			unmatched[s] = append(unmatched[s], a)
		}
	}
	for _, rule := range j.Rules {
		if rule.Silent != 0 || rule.Records {
			continue
		}
		for _, d := range j.Devices {
			s := subject{rule.ID, api.Key{Turbine: d.Turbine, Kind: j.kinds[rule.Reads].ID, Sensor: 1}}
			if rule.Polled {
				unmatched[s] = j.checkPolledAlerts(rule, d.Turbine, unmatched[s])
			}
		}
		for _, key := range j.keys(rule) {
			s := subject{rule.ID, key}
			for _, e := range j.episodes(rule, key) {
				unmatched[s] = j.match(rule, key, e, unmatched[s])
			}
		}
	}
	for _, a := range j.alerts {
		if slices.Contains(unmatched[subject{a.Rule, a.Key}], a) {
			j.blame(8, "invented", a, "it has the value %v, and the samples kept give no episode then%s", a.Value, j.trigger(a.Turbine, a.time()))
		}
	}
}

// keys lists all that a rule judges.
func (j *judge) keys(rule record.Rule) []api.Key {
	if rule.Group == record.ByFarm {
		return []api.Key{{}}
	}
	var keys []api.Key
	for _, g := range j.Gateways {
		streams := j.streamsOf(g.Turbine, rule.Reads)
		if rule.Group == record.ByTurbine && len(streams) > 0 {
			keys = append(keys, api.Key{Turbine: g.Turbine})
			continue
		}
		for _, s := range streams {
			keys = append(keys, s.Key)
		}
	}
	return keys
}

// match wants exactly one of the alerts for an episode, and returns those that are of none.
func (j *judge) match(rule record.Rule, key api.Key, e episode, alerts []*alert) (rest []*alert) {
	j.result.Predicted++
	var own []*alert
	for _, a := range alerts {
		isNear := a.time() >= e.time-rule.Window-rule.Hold && (e.end == 0 || a.time() <= e.end) && (e.next == 0 || a.time() < e.next)
		switch {
		case a.time() == e.time:
			own = slices.Insert(own, 0, a)
		case isNear:
			own = append(own, a)
		default:
			rest = append(rest, a)
		}
	}
	if j.gateWasDoubted(rule, key.Turbine, e) {
		j.result.Features["doubted_gates"]++
		return rest
	}
	if len(own) == 0 {
		j.find(8, "missed", key.Turbine, "%s: no alert stands for the value %v at %s%s",
			j.subject(rule.ID, key), e.value, j.clock(e.time), j.trigger(key.Turbine, e.time))
		return rest
	}
	a := own[0]
	for _, other := range own[1:] {
		j.blame(8, "repeated", other, "its episode, from %s, also has alert %s", j.clock(e.time), a.ID)
	}
	isRight := a.time() == e.time && isClose(float64(a.Value), e.value) && a.Severity == rule.Severity
	if isRight {
		j.checkDelay(rule, a, j.inputSent(rule, a))
		j.checkClearsMeanwhile(rule, a, e)
		j.checkCourse(rule, a, e)
	} else {
		j.blame(8, "wrong", a, "it is %q with the value %v, and should be %q with %v at %s%s",
			a.Severity, a.Value, rule.Severity, e.value, j.clock(e.time), j.trigger(key.Turbine, e.time))
	}
	if a.Active && e.end != 0 {
		j.blame(8, "never-cleared", a, "it is still active, and its episode ended at %s", j.clock(e.end))
	}
	return rest
}

// gateWasDoubted reports whether a last revision lists an episode's gate as unknown, where both of two Sparkplug bridges had lost their connections.
// Its alert may then be late or missing: see journal/bugs/twin-switch.md.
func (j *judge) gateWasDoubted(rule record.Rule, turbine int, e episode) bool {
	if rule.Gate == "" {
		return false
	}
	gate := j.streamsOf(turbine, rule.Gate)[0]
	return slices.ContainsFunc(j.Downloads, func(d *record.Download) bool {
		a := j.byID[d.Alert]
		if a == nil || d.Revision != a.Revision {
			return false
		}
		m := (&revision{Download: d}).listing(gate, e.time-1, max(e.time, e.end))
		return m != nil && j.lostBothBridges(m)
	})
}

// isClose allows for the order in which a sum is added up.
func isClose(a, b float64) bool { return math.Abs(a-b) <= 1e-9*math.Abs(b) }

// trigger tells what became of a turbine's last message at or before t.
func (j *judge) trigger(turbine int, t record.Time) string {
	if g := j.gateways[turbine]; g != nil {
		for _, m := range slices.Backward(g.Messages) {
			if m.Time <= t {
				return "; " + j.journey(m)
			}
		}
	}
	return ""
}

// checkStandings checks that no alert disappears, and how each changes its standing (promise 8).
func (j *judge) checkStandings() {
	for _, a := range j.alerts {
		confirmed, wasConfirmed := a.first(func(s record.Sighting) bool { return s.Alert.Confirmed() && s.Alert.Without == "" })
		if wasConfirmed {
			j.checkHadInput(a, confirmed)
		}
		j.checkWithout(a)
		switch {
		case !a.listed:
			shown := a.sightings[0]
			j.blame(8, "vanished", a, "%s showed it at %s, and %s doesn't list it", shown.Machine, j.clock(shown.At), j.Lists[0].Machine)
		case a.Standing == api.Provisional:
			j.blame(8, "still-provisional", a, "all input had arrived by %s", j.clock(j.End))
		case a.Standing != api.Withdrawn:
		case a.StandingReason == "":
			j.blame(8, "withdrawn-without-reason", a, "it has no standing_reason")
		case wasConfirmed && !j.mayWithdraw(a):
			j.blame(8, "confirmed-then-withdrawn", a, "%s showed it confirmed at %s, and the reason is %q", confirmed.Machine, j.clock(confirmed.At), a.StandingReason)
		}
	}
}

// checkHadInput wants no alert across turbines shown as confirmed, and lacking nothing, while
// a gateway that is cut off still holds part of its window.
func (j *judge) checkHadInput(a *alert, confirmed record.Sighting) {
	if j.rules[a.Rule].Group != record.ByFarm {
		return
	}
	for _, f := range j.Faults {
		if f.Type == record.GatewayCut && f.From+record.Tick <= a.time() && confirmed.At < f.To {
			j.blame(8, "not-provisional", a, "%s showed it confirmed at %s, and turbine %d was cut off from %s to %s",
				confirmed.Machine, j.clock(confirmed.At), f.Turbine, j.clock(f.From), j.clock(f.To))
		}
	}
}

// mayWithdraw reports whether an alert could have lacked a sample whose absence nothing showed.
func (j *judge) mayWithdraw(a *alert) bool {
	rule := j.rules[a.Rule]
	return j.absenceIsHidden(a.Turbine, rule.Reads) || j.absenceIsHidden(a.Turbine, rule.Gate)
}

// absenceIsHidden reports whether a sensor has neither a rate nor numbers that would show a loss.
func (j *judge) absenceIsHidden(turbine int, kind string) bool {
	g := j.gateways[turbine]
	return j.kinds[kind].OnChange && g != nil && g.Protocol != record.Batch
}
