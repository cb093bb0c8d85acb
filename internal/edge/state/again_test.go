package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestANoticeFromBeforeTheLedgerIsNeitherConfirmedNorWithdrawn(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, -10*second)
	alert := f.Alert(1, &l.Config.Rules[0], 0)
	l.apply(second, state.Command{Notices: []state.Notice{state.NoticeOf(&alert)}})
	if got := l.Alerts[alert.ID()]; got.Standing != records.Unjudged || got.StandingReason != records.LedgerLostReason || got.Cleared == 0 || got.Snapshot == "" {
		t.Errorf("it is %+v", got)
	}
}

func TestTheLedgerIsTurnedBackAfterItsClocksWereAhead(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.waive(sample.Hour, "a")
	l.setRules(sample.Hour, hot, smoothed)
	l.apply(20*second, state.Command{TurnBack: true})
	future := between(20*second, 2*sample.Hour)
	if l.Now != future.From || l.Deaf.Meets(future) {
		t.Errorf("its time is %v, and it is deaf in %v", l.Now, l.Deaf)
	}
	for slot, task := range l.Tasks {
		if !task.Span.Has(future.From+1) || !l.Lines[slot.Line].Span.Has(future.From+1) {
			t.Errorf("%v judges only %v", slot, task.Span)
		}
	}
}

func TestAChangeThatWasDatedAheadTakesEffectWhenTheLedgerIsTurnedBack(t *testing.T) {
	for name, next := range map[string][]string{"changed": {smoothed}, "removed": nil} {
		t.Run(name, func(t *testing.T) {
			l, active := newLedger(t, hot, "a"), found(1, 5*second)
			l.tell(5*second, active)
			l.waive(sample.Hour, "a")
			l.setRules(sample.Hour, next...)
			l.apply(20*second, state.Command{TurnBack: true})
			var judging int
			for slot, task := range l.Tasks {
				if !task.Span.Has(t0 + 21*second) {
					continue
				}
				if judging++; slot.Line == 1 || !l.Lines[slot.Line].Span.Has(t0+21*second) {
					t.Errorf("%v judges %v", slot, task.Span)
				}
			}
			if got := l.alert(active).Cleared; judging != 6*len(next) || got != t0+20*second {
				t.Errorf("%d tasks judge the present, and the alert was cleared at %v", judging, got-t0)
			}
		})
	}
}

func TestAnAlertThatIsDatedAheadHoldsNoChangeBack(t *testing.T) {
	l := newLedger(t, hot, "a")
	confirmed, provisional := found(1, 30*sample.Minute), standing(found(2, 30*sample.Minute), records.Provisional)
	l.tell(30*sample.Minute, confirmed)
	l.tell(30*sample.Minute, provisional)
	l.setRules(sample.Hour, smoothed)
	l.apply(20*second, state.Command{TurnBack: true})
	for slot, task := range l.Tasks {
		if isNew := slot.Line != 1; task.Span.Has(t0+21*second) != isNew || len(task.Alerts) > 0 {
			t.Errorf("%v judges %v, and lists %v", slot, task.Span, task.Alerts)
		}
	}
	l.tell(21*second, ended(confirmed, 31*sample.Minute)) // Its old task had this on its way.
	if got := l.alert(confirmed); got.Standing != records.Confirmed || got.Cleared != got.Time || got.ClearedBy != state.RuleGone {
		t.Errorf("the confirmed one is %+v", got)
	}
	if got := l.alert(provisional); got.Standing != records.Unjudged || got.Cleared == 0 {
		t.Errorf("the provisional one is %+v", got)
	}

	// When that time comes, the new version's own alert is not taken for it.
	own := confirmed
	own.Slot.Line = 2
	if l.tell(30*sample.Minute, own); len(l.Alerts) != 3 {
		t.Errorf("there are %d alerts", len(l.Alerts))
	}
}

func TestANewLedgerKeepsTheIdAndStandingOfAnAlertWhoseEndItIsTold(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, -10*second)
	committed := f.Alert(1, &l.Config.Rules[0], 0)
	committed.Snapshot, committed.Standing, committed.Rev = "f1-earlier-7", records.Confirmed, 3
	f = standing(ended(f, -5*second), records.Provisional)
	l.apply(second, state.Command{Notices: []state.Notice{{Finding: f, Alert: f.Alert(1, &l.Config.Rules[0], 0), Committed: &committed}}})
	if got := l.alert(f); got.Snapshot != committed.Snapshot || got.Standing != records.Confirmed || got.Cleared != f.Ended || got.Rev != 4 || l.Cuts[got.Snapshot] == nil {
		t.Errorf("it is %+v", got)
	}
}

func TestAnAlertThatIsRaisedAgainAfterADiskImageHasItsSnapshotID(t *testing.T) {
	lost, image := newLedger(t, hot, "a"), newLedger(t, hot, "a")
	earlier, f := found(2, second), found(1, 50*second)
	lost.tell(2*second, earlier)
	lost.tell(51*second, f)
	image.tell(90*second, f)
	if got := image.alert(f).Snapshot; got != lost.alert(f).Snapshot || got == lost.alert(earlier).Snapshot {
		t.Errorf("it had %s, and has %s", lost.alert(f).Snapshot, got)
	}
}
