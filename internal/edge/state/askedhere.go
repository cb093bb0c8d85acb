package state

import "github.com/windsnap/windsnap/internal/snapshot/records"

// takeAskedHere takes a snapshot by hand that a person asks for at the farm, if there is room for one more.
func (a *applier) takeAskedHere(asked *records.Alert) {
	var unsaved int
	for _, alert := range a.Alerts {
		if alert.ByHand != nil && alert.ByHand.By != records.ByWindsnap && alert.State == "" {
			unsaved++
		}
	}
	if unsaved < records.MostUnsavedByHand {
		a.takeByHand(*asked)
	}
}
