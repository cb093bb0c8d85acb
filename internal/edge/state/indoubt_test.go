package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func backlogOf(turbine int) state.Undated {
	g := nacelle(turbine)
	return state.Undated{
		Group: g, Hole: between(0, second), Settled: t0 + 100*second, Arrived: t0 + 110*second, Until: t0 + 170*second, Backlog: sample.KindsOf(g.Kind),
	}
}

func (l *ledger) doubt(at sample.Time, list ...state.Undated) {
	l.apply(at, state.Command{Report: &state.Report{Edge: "a", Undated: list}})
}

func TestAnAlertIsInDoubtUntilItsBacklogIsProvedOrLapses(t *testing.T) {
	for _, isProved := range []bool{true, false} {
		l, before, during, other, u := newLedger(t, hot, "a"), found(1, 10*second), found(1, 50*second), found(2, 10*second), backlogOf(1)
		l.tell(20*second, before)
		l.tell(20*second, other)
		l.doubt(110*second, u)
		l.tell(111*second, during)
		l.doubt(records.LongestDoubt)
		if !l.alert(before).InDoubt || !l.alert(during).InDoubt || l.alert(other).InDoubt {
			t.Errorf("in the doubt, they are %+v, %+v and %+v", l.alert(before), l.alert(during), l.alert(other))
		}
		if isProved {
			l.doubt(records.LongestDoubt+second, state.Undated{Group: u.Group, Hole: u.Hole})
		} else {
			l.doubt(records.LongestDoubt + 110*second)
		}
		if l.alert(before).InDoubt || l.alert(during).InDoubt {
			t.Errorf("proved: %t, and they are %+v and %+v", isProved, l.alert(before), l.alert(during))
		}
	}
}

func TestABacklogThatLeaptIsInDoubtUntilItIsProved(t *testing.T) {
	l, f, u := newLedger(t, hot, "a"), found(1, 50*second), backlogOf(1)
	u.Leapt = u.Backlog
	l.doubt(110*second, u)
	l.tell(111*second, f)
	if l.doubt(3 * state.LateLimit); !l.alert(f).InDoubt {
		t.Errorf("it is %+v", l.alert(f))
	}
	if l.doubt(3*state.LateLimit+second, state.Undated{Group: u.Group, Hole: u.Hole}); l.alert(f).InDoubt {
		t.Errorf("once proved, it is %+v", l.alert(f))
	}
}

func TestAStalledBacklogPutsNoLaterWindowInDoubt(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 200*second)
	l.doubt(110*second, backlogOf(1))
	l.doubt(171 * second)
	if l.tell(200*second, f); l.alert(f).InDoubt {
		t.Errorf("it is %+v", l.alert(f))
	}
}

func TestASnapshotByHandOfUploadedHistoryIsInNoDoubt(t *testing.T) {
	l, u := newLedger(t, hot, "a"), backlogOf(1)
	l.doubt(110*second, u)
	window := plan.Window(t0 + 40*second)
	parts := []plan.Part{{Farm: 1}, {Farm: 1, Turbines: []int{1}, Kinds: []sample.KindID{u.Group.Kind}, Span: window}}
	asked := (&records.ByHand{Number: 1, Window: window, Parts: parts}).Alert(1, 1, t0+111*second, t0+40*second)
	l.apply(111*second, state.Command{ByHand: []records.Alert{asked}})
	wasInDoubt := l.Alerts[asked.ID()].InDoubt
	if l.doubt(171 * second); wasInDoubt || l.Alerts[asked.ID()].InDoubt {
		t.Errorf("it is %+v", l.Alerts[asked.ID()])
	}
}
