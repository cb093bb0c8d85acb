package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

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
	// An alert's time must stay within its task's span, so a task that has one in the future keeps its rule's dates.
	isHeld := map[int]bool{}
	for slot, t := range a.Tasks {
		if n := len(t.Alerts); n > 0 && t.Span.To != sample.Forever && t.Alerts[n-1].Time > a.now {
			isHeld[a.Lines[slot.Line].Rule] = true
		}
	}
	for _, line := range a.Lines {
		if isHeld[line.Rule] {
			continue
		}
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
		if isHeld[a.Lines[slot.Line].Rule] || a.turnedBack(t.Span) == t.Span {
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
}

func (a *applier) turnedBack(span sample.Span) sample.Span {
	span.From = min(span.From, a.now)
	if span.To != sample.Forever {
		span.To = min(span.To, a.now)
	}
	return span
}
