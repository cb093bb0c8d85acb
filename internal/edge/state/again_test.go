package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestANoticeFromBeforeTheLedgerIsNotWithdrawn(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, -10*second)
	alert := f.Alert(1, &l.Config.Rules[0], 0)
	l.apply(second, state.Command{Notices: []state.Notice{state.NoticeOf(&alert)}})
	if got := l.Alerts[alert.ID()]; got.Standing != records.Provisional || got.Cleared == 0 || got.Snapshot == "" {
		t.Errorf("it is %+v", got)
	}
}
