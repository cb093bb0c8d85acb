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

func TestASnapshotByHandWaitsForLateSamplesThatAnotherCutOwes(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.tell(40*second, found(1, 40*second))
	l.ship(80 * second)
	l.late(90*second, 1, between(0, 20*second))
	window := plan.Window(t0 + 40*second)
	parts := []plan.Part{{Farm: 1}, {Farm: 1, Turbines: []int{1}, Kinds: []sample.KindID{nacelle(1).Kind}, Span: window}}
	asked := (&records.ByHand{Number: 1, Window: window, Parts: parts}).Alert(1, 1, t0+91*second, t0+40*second)
	l.apply(91*second, state.Command{ByHand: []records.Alert{asked}})
	edition := l.Outdated[asked.ID()].Edition
	for _, crossed := range []uint64{edition - 1, edition} {
		l.apply(92*second, state.Command{Updated: []state.Updated{{Alert: asked.ID(), Edition: crossed}}})
		if got := l.Alerts[asked.ID()].Checking; got != (crossed != edition) {
			t.Errorf("it needs edition %d. After %d, Checking is %t", edition, crossed, got)
		}
	}
}
