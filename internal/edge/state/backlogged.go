package state

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// usualFlush is somewhat over the 10 s for which many gateways gather samples.
const usualFlush = 15 * sample.Second

// take has an alert take a finding, and tells a backlog from a slow clock. With that, an end comes as long after its start as their times say.
func (a *applier) take(alert *Alert, f *Finding) {
	wasActive, isNew := alert.Ended == 0, a.Alerts[alert.ID()] == nil
	if alert.take(f, a.now); a.logic < Logic5 {
		return
	}
	cameSoon := wasActive && (isNew || a.now-alert.Raised < max(sample.Second, (alert.Ended-alert.Time)/2))
	if cameSoon && alert.Ended != 0 { // One flush can hold both, but it is then no later than its source has steadily been.
		lag := a.lagBehind(alert)
		cameSoon = lag == 0 || alert.Raised-alert.Ended > lag+usualFlush
	}
	alert.Backlogged = alert.Ended != 0 && alert.Ended < alert.Raised && (alert.Backlogged || cameSoon || alert.Timing.Timing != records.Unverified)
}
