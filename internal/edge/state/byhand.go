package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// takeByHand commits a person's request for a snapshot, and gives it a cut of its own.
func (a *applier) takeByHand(asked records.Alert) {
	if asked.ByHand == nil {
		return
	}
	id := asked.ID()
	if a.Alerts[id] != nil {
		a.revise(id, func(*Alert) {}) // Headquarters may be asking again, so it must hear that the farm has it.
		return
	}
	if a.Config == nil || a.Catalog().Version < asked.ByHand.Catalog {
		return // It has overtaken its catalogue. Headquarters asks again.
	}
	want := cut.Want{ByHand: true}
	if asked.Checking = asked.Checking || a.mayHaveForgotten(asked.ByHand) || a.addedSensorsSince(asked.ByHand); asked.Checking {
		a.list(Late{}) // So that the source stages come to this edition.
		want.Edition, want.Replaces = a.Index, true
	}
	alert := &Alert{Alert: asked}
	a.Alerts[id] = alert
	a.Order = append(a.Order, id)
	a.MarkUnsent(id)
	a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{After: alert})
	parts := partsByHand(asked.ByHand)
	alert.InDoubt = a.isInDoubt(alert, parts)
	if alert.Checking && a.logic >= Logic5 || !alert.Checking && a.owesLate(parts) { // A cut with only open gaps is not settled for long.
		alert.Checking = true
		a.outdate(id, parts)
	}
	a.want(asked.Snapshot, want, parts)
}

func partsByHand(h *records.ByHand) []plan.Part {
	parts := slices.Clone(h.Parts[1:])
	for i := range parts {
		parts[i].Exact = true // They name only groups of their own catalogue, which the farm may never have had.
	}
	return parts
}

// mayHaveForgotten reports whether late samples may have come for a request's time, and reopened no earlier snapshot of it.
func (a *applier) mayHaveForgotten(h *records.ByHand) bool {
	isOld := func(part plan.Part) bool { return part.Span.From < max(a.now-LateLimit, a.Era.Began) }
	return len(a.Past) >= keptAlerts || slices.ContainsFunc(h.Parts[1:], isOld)
}

// addedSensorsSince reports whether an import has raised the count of a kind since a request's time, or given one back. Pieces that were sent before it don't say so.
func (a *applier) addedSensorsSince(h *records.ByHand) bool {
	for _, was := range a.Imports {
		for _, part := range h.Parts[1:] {
			if part.Span.From < was.At && slices.ContainsFunc(part.Kinds, func(kind sample.KindID) bool { return was.Counts[kind] > 0 }) {
				return true
			}
		}
	}
	return len(a.regainedIn(h.Parts[1:])) > 0
}

// checked notes that headquarters has all that the logs have for a cut.
func (a *applier) checked(c *cut.Cut) {
	if !slices.ContainsFunc(c.Wants, func(w cut.Want) bool { return w.ByHand && w.Replaces }) {
		return
	}
	for _, id := range a.Order {
		if alert := a.Alerts[id]; alert.Checking && !alert.Undated && alert.Snapshot == c.ID {
			a.revise(id, func(alert *Alert) { alert.Checking = false })
		}
	}
}
