package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// takeByHand commits a person's request for a snapshot, and gives it a cut of its own.
func (a *applier) takeByHand(asked records.Alert) {
	id := asked.ID()
	if a.Alerts[id] != nil {
		a.revise(id, func(*Alert) {}) // Headquarters may be asking again, so it must hear that the farm has it.
		return
	}
	if a.Config == nil || a.Catalog().Version < asked.ByHand.Catalog {
		return // It has overtaken its catalogue. Headquarters asks again.
	}
	alert := &Alert{Alert: asked}
	a.Alerts[id] = alert
	a.Order = append(a.Order, id)
	a.Unsent[id] = true
	a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{After: alert})
	parts := slices.Clone(asked.ByHand.Parts[1:])
	for i := range parts {
		parts[i].Exact = a.Level >= Level3 // They name only groups of their own catalogue, which the farm may never have had.
	}
	a.want(asked.Snapshot, cut.Want{ByHand: true}, parts)
}
