package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestATrialDoesNotSwallowAnAlertThatACutOffEdgeHasShown(t *testing.T) {
	l := newLedger(t, hot, "a")
	config := edgetest.NextConfig(l.State, hot)
	config.Rules[0].Trial = true
	l.apply(second, state.Command{Config: config})
	f := found(1, 3*second)
	f.Slot.Line = l.LastWatch
	l.tell(3*second, f)
	l.show(4*second, f)
	l.tell(5*second, f)
	if alert := l.alert(f); alert.Trial || alert.Standing != records.Withdrawn || !l.Unsent[idOf(f)] {
		t.Errorf("the alert that was shown is %+v", alert)
	}
	if count := l.Lines[f.Slot.Line].WouldFire; count != 1 {
		t.Errorf("the trial counts %d", count)
	}
}
