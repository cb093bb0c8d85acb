package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const datedAheadReason = "It was raised while its farm's clocks were ahead, under a version of the rule or the catalogue that has since ended, so it can be neither confirmed nor withdrawn."

// turnBack takes out of the future what the ledger dated by clocks that were ahead. The farm alone can't tell
// that from clocks that are behind now, so it is commanded only when headquarters' clock agrees.
func (a *applier) turnBack() {
	past := sample.Span{To: a.now}
	a.Now, a.Started, a.Deaf = min(a.Now, a.now), min(a.Started, a.now), a.Deaf.Clip(past)
	for i := range a.Standstills {
		a.Standstills[i].Span = a.Standstills[i].Span.Clip(past)
	}
	a.Standstills = slices.DeleteFunc(a.Standstills, func(still Standstill) bool { return still.Span.Empty() })
	for _, times := range []map[string]sample.Time{a.Accounted, a.Joined} {
		for edge, t := range times {
			times[edge] = min(t, a.now)
		}
	}
	a.turnBackRules()
	a.Changes.Routing = true
}

// turnBackRules brings forward, to now, each start, change and end of a rule that lies in the future.
func (a *applier) turnBackRules() {
	a.unfold(func(f *Fold) bool { return f.Span.To > a.now }, everyTurbine)
	loose := a.loosenFutureAlerts()
	for _, line := range a.Lines {
		if line.Span.From > a.now {
			line.DataFrom = min(line.DataFrom, a.now-headStart)
		}
		line.Span = a.turnedBack(line.Span)
		for i := range line.Watches {
			line.Watches[i].From = min(line.Watches[i].From, a.now)
		}
	}
	var outlasting []records.AlertID
	for slot, t := range a.Tasks {
		if a.turnedBack(t.Span) == t.Span {
			continue
		}
		if t.Began > a.now {
			a.Waivers[slot] = Waiver{Through: a.now, Seen: a.Index}
		}
		t.Span, t.Began = a.turnedBack(t.Span), min(t.Began, a.now)
		a.restart(t)
		for _, dated := range t.Alerts {
			if alert := a.Alerts[dated.ID]; alert.StoppedBy == RuleGone && alert.Stopped > a.now {
				outlasting = append(outlasting, dated.ID)
			}
		}
	}
	slices.Sort(outlasting)
	for _, id := range slices.Compact(outlasting) {
		a.revise(id, func(alert *Alert) { alert.stop(a.now, RuleGone) })
	}
	for _, alert := range loose {
		a.listStray(alert)
	}
}

// loosenFutureAlerts takes from their tasks, and ends, the alerts that are dated after those tasks are about to end.
// An alert must lie within its task's time.
func (a *applier) loosenFutureAlerts() (loose []*Alert) {
	for _, id := range a.Order {
		t := a.Tasks[a.Alerts[id].Slot]
		if t == nil || t.Span.To == sample.Forever || a.Alerts[id].Time <= a.now {
			continue
		}
		line := a.Alerts[id].Slot.Line
		a.revise(id, func(alert *Alert) {
			alert.Slot = Slot{}
			if alert.Standing == records.Provisional {
				alert.Standing, alert.StandingReason = records.Unjudged, datedAheadReason
			}
			if alert.Cleared == 0 || alert.StoppedBy == RuleGone {
				alert.stop(a.now, RuleGone)
			}
		})
		for slot, t := range a.Tasks {
			if slot.Line == line {
				t.Alerts = slices.DeleteFunc(t.Alerts, func(d Dated) bool { return d.ID == id })
			}
		}
		loose = append(loose, a.Alerts[id])
	}
	return loose
}

func (a *applier) turnedBack(span sample.Span) sample.Span {
	span.From = min(span.From, a.now)
	if span.To != sample.Forever {
		span.To = min(span.To, a.now)
	}
	return span
}
