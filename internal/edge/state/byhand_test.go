package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAnOldTimeIsCheckedAgainstTheLogs(t *testing.T) {
	for ago, isOld := range map[sample.Time]bool{2 * sample.Hour: false, 30 * sample.Hour: true} {
		l := newLedger(t, "read nacelle temp | alert if above 70", "a")
		window, g := plan.Window(t0-ago), nacelle(1)
		parts := []plan.Part{{Farm: 1}, {Farm: 1, Turbines: []int{1}, Kinds: []sample.KindID{g.Kind}, Span: window}}
		asked := (&records.ByHand{Number: 1, Window: window, Parts: parts}).Alert(1, 1, t0, t0-ago)
		l.apply(sample.Second, state.Command{ByHand: []records.Alert{asked}})
		want := l.Cuts[asked.Snapshot].Wants[0]
		if l.Alerts[asked.ID()].Checking != isOld || want.Replaces != isOld || isOld && (want.Edition == 0 || want.Edition != l.LateAt) {
			t.Errorf("%v s ago: %+v wants %+v", ago.Seconds(), l.Alerts[asked.ID()], want)
		}
		l.ship(2 * sample.Second)
		if a := l.Alerts[asked.ID()]; a.Checking || isOld && a.Rev == 0 {
			t.Errorf("%v s ago: once shipped, it is %+v", ago.Seconds(), a)
		}
	}
}
