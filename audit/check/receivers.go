package check

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// This file judges what docs/webhooks.md promises (promise 12).

// checkDeliveries wants each message signed, a repeat the same, and no event of an alert before it was raised.
func (j *judge) checkDeliveries() {
	digests := map[string]string{}
	raised := map[string]bool{}
	unnamed := map[int]bool{} // By rule: a flood has told of alerts that it didn't list.
	for _, d := range j.Features.Deliveries {
		j.result.Features["deliveries"]++
		if earlier := digests[d.ID]; !d.Signed || earlier != "" && earlier != d.Digest {
			j.find(12, "false-message", 0, "message %s at %s is not rightly signed, or differs from an earlier one with its id", d.ID, j.clock(d.At))
		}
		digests[d.ID] = d.Digest
		isRaise := d.Event == api.HookAlertRaised && d.Accepted
		unnamed[d.Rule] = unnamed[d.Rule] || isRaise && d.Count > len(d.Alerts)
		for _, id := range d.Alerts {
			raised[id] = raised[id] || isRaise
			if a := j.byID[id]; a == nil || a.Rule != d.Rule || d.Event != api.HookAlertRaised && !raised[id] && !unnamed[d.Rule] {
				j.find(12, "false-message", 0, "message %s at %s has %s of %s, which was not raised to rule %d's webhook", d.ID, j.clock(d.At), d.Event, id, d.Rule)
			}
		}
	}
	for _, rule := range j.Rules {
		j.checkTold(rule, api.HookAlertRaised, func(*alert) bool { return true })
		j.checkTold(rule, api.HookAlertWithdrawn, func(a *alert) bool { return !a.stands() })
		j.checkTold(rule, api.HookAlertCleared, func(a *alert) bool { return !a.Active })
		j.checkTold(rule, api.HookSnapshotSaved, (*alert).Saved)
	}
}

// checkTold wants an event of each alert that is due one, but for as many as floods counted and didn't list.
func (j *judge) checkTold(rule record.Rule, event string, isDue func(*alert) bool) {
	told := map[string]bool{}
	unlisted := 0
	for _, d := range j.Features.Deliveries {
		if d.Rule != rule.ID || d.Event != event || !d.Accepted || told[d.ID] {
			continue
		}
		told[d.ID] = true
		unlisted += d.Count - len(d.Alerts)
		for _, id := range d.Alerts {
			told[id] = true
		}
	}
	untold := slices.DeleteFunc(slices.Clone(j.alerts), func(a *alert) bool { return a.Rule != rule.ID || !a.listed || !isDue(a) || told[a.ID] })
	if len(untold) > unlisted {
		j.blame(12, "untold", untold[0], "no %s lists it, or %d others, and floods stood for only %d more", event, len(untold)-1, unlisted)
	}
}

// checkStates wants the broker to end with each turbine's true state, and never to get "ok" in the middle of an alert.
func (j *judge) checkStates() {
	const topics = "windsnap/hq/"
	last := map[int]api.TurbineState{}
	var status string
	for _, s := range j.Features.States {
		var state api.TurbineState
		switch {
		case s.Topic == topics+"status":
			status = s.Payload
		case strings.HasPrefix(s.Topic, topics+"farms/1") && json.Unmarshal([]byte(s.Payload), &state) == nil:
			j.result.Features["states"]++
			last[state.Turbine] = state
			if state.State == api.StateOK && status == "online" {
				j.checkWasOK(state.Turbine, s.At)
			}
		}
	}
	if status != "online" {
		j.find(12, "false-state", 0, "the broker's status ends as %q", status)
	}
	active := map[int]int{}
	for _, a := range j.alerts {
		if a.listed && a.Active {
			active[a.Turbine]++
		}
	}
	for _, g := range j.Gateways {
		if state := last[g.Turbine]; state.Active != active[g.Turbine] || state.Active == 0 && state.State != api.StateOK {
			j.find(12, "false-state", g.Turbine, "turbine %d ends as %+v, and has %d active alerts", g.Turbine, state, active[g.Turbine])
		}
	}
}

func (j *judge) checkWasOK(turbine int, t record.Time) {
	for _, a := range j.alerts {
		if a.Turbine != turbine {
			continue
		}
		began, wasActive := a.first(func(s record.Sighting) bool { return atHQ(s) && s.Alert.Active })
		ended, hasEnded := a.first(func(s record.Sighting) bool { return !s.Alert.Active })
		if wasActive && began.At+moment < t && (!hasEnded || t < ended.At) {
			j.blame(12, "false-state", a, "%s showed it at %s, and at %s the broker was told that its turbine was ok", began.Machine, j.clock(began.At), j.clock(t))
		}
	}
}
