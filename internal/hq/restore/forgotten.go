package restore

import (
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// ForgottenBy is who has cleared an alert that its farm lacks.
	ForgottenBy     = "its farm no longer has it"
	forgottenReason = "Its farm no longer has it, and so can neither confirm nor withdraw it."
)

// WithoutFarm returns a row that waits for no word of its farm, or nil if that changes nothing.
func WithoutFarm(old *index.Row, isRefounded bool) *index.Row {
	if !old.Committed() || old.Undelivered { // It is yet to reach the farm's ledger.
		return nil
	}
	a := old.View().Alert
	undecided := a.Standing == records.Provisional
	if a.Cleared != 0 && len(old.Actions) == 0 && !undecided {
		return nil
	}
	if a.Cleared == 0 {
		a.Cleared, a.ClearedBy, a.Unchecked = max(sample.Now(), a.Time), ForgottenBy, false
	}
	if undecided && isRefounded {
		a.Standing, a.StandingReason = records.Unjudged, records.LedgerLostReason
	} else if undecided { // Its farm has decided it, and a restore has lost that word.
		a.Standing, a.StandingReason = records.Unjudged, forgottenReason
	}
	row := *old
	row.SetAlert(a)
	row.Actions = nil
	return &row
}
