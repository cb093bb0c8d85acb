package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// flood has a turbine raise 20,000 short alerts in its second minute, and headquarters save
// them. Two hours then pass. The farm's edge a must be its only live one.
func (l *ledger) flood(turbine int) {
	p := l.waiver(sample.Hour, "a")
	for i := range sample.Time(20_000) {
		at := sample.Minute + i*sample.Millisecond
		p.Findings = append(p.Findings, ended(found(turbine, at), at+1))
	}
	l.Apply(l.Index+1, &state.Command{Now: l.Now, Progress: p})
	l.ship(sample.Hour)
	l.idle(2 * sample.Hour)
}

func TestAnAlertIsNotRepeatedAfterTwentyThousandLaterOnes(t *testing.T) {
	l, first := newLedger(t, hot, "a", "b"), ended(found(1, second), 20*second)
	l.setMember(0, "b", down)
	l.tell(21*second, first)
	l.flood(2)
	if l.Alerts[idOf(first)] != nil {
		t.Fatal("the ledger grows without bound")
	}
	l.tell(2*sample.Hour, first) // Its task has judged that time again.
	l.show(2*sample.Hour, first) // b has come back with it on its disk.
	if l.Alerts[idOf(first)] != nil {
		t.Error("it was raised a second time")
	}
}

func TestAnAlertIsKeptWhileAnythingIsDueForIt(t *testing.T) {
	l := newLedger(t, hot, "a")
	active, provisional := found(1, second), standing(ended(found(3, second), 20*second), records.Provisional)
	l.tell(21*second, active)
	l.tell(21*second, provisional)
	l.flood(2)
	if len(l.Alerts) != 20_000 || l.Alerts[idOf(active)] == nil || l.Alerts[idOf(provisional)] == nil {
		t.Errorf("%d alerts are kept, with the active one as %v and the provisional one as %v",
			len(l.Alerts), l.Alerts[idOf(active)], l.Alerts[idOf(provisional)])
	}
}

func TestLateInputFromBeforeAForgottenAlertIsDeclaredUnjudged(t *testing.T) {
	l := newLedger(t, hot, "a")
	l.tell(21*second, ended(found(1, second), 20*second))
	l.flood(2)
	l.late(2*sample.Hour, 3, between(5*second, 6*second))
	if l.Unjudged != nil {
		t.Fatal("a turbine whose alerts are all kept can be judged")
	}
	l.late(2*sample.Hour, 1, between(5*second, 6*second))
	if l.Unjudged == nil {
		t.Error("it is neither judged nor declared")
	}
}

func TestAnAlertThatWasShownBeforeAForgottenOneIsUnjudged(t *testing.T) {
	active := found(1, 2*second)
	for _, f := range []state.Finding{active, ended(active, 3*second)} {
		l := newLedger(t, hot, "a")
		l.tell(21*second, ended(found(1, 10*second), 20*second))
		l.flood(2)
		other := found(3, 2*second)
		var notices []state.Notice
		for _, one := range []state.Finding{f, other} {
			one.Standing = records.Provisional
			notices = append(notices, state.Notice{Finding: one, Alert: one.Alert(1, &records.Rule{ID: 1, Version: 2}, 0)})
		}
		l.apply(2*sample.Hour, state.Command{Notices: l.AsProposed(notices)})
		got := l.Alerts[idOf(f)]
		if got.Standing != records.Unjudged || got.Time != f.Time || got.Cleared == 0 || (got.ClearedBy == "") != (f.Ended != 0) || l.Cuts[got.Snapshot] == nil {
			t.Errorf("it is %+v", got.Alert)
		}
		if got := l.Alerts[idOf(other)]; got.Standing != records.Provisional {
			t.Errorf("one whose turbine can be judged is %s", got.Standing)
		}
	}
}
