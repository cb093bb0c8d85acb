//go:build known

package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md. Promise 8 wants a verdict on every provisional alert.
func TestKnownAnAlertFromBeforeTheLedgerGetsAVerdict(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, -10*second)
	alert := f.Alert(1, &l.Config.Rules[0], 0)
	l.apply(second, state.Command{Notices: []state.Notice{state.NoticeOf(&alert)}})
	if got := l.Alerts[alert.ID()]; got.Standing == records.Unjudged {
		t.Error("it ends unjudged, neither confirmed nor withdrawn")
	}
}
