package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// escalate raises a warning, and then a critical alert in the same episode.
func escalate(l *ledger) (warning, critical state.Finding) {
	warning, critical = found(1, second), found(1, 2*second)
	warning.Severity, critical.Severity = plan.Warn, plan.Critical
	l.tell(second, warning)
	l.tell(2*second, critical)
	return warning, critical
}

func TestAClearByHandLeavesAGraverAlertThatCameLater(t *testing.T) {
	l := newLedger(t, hot, "a")
	warning, critical := escalate(l)
	l.clear(5*second, warning, "ada")
	if got := l.alert(warning); got.ClearedBy != "ada" || len(got.Notes()) != 1 {
		t.Errorf("the warning is %+v", got)
	}
	if l.alert(critical).Cleared != 0 {
		t.Fatal("the warning's clear ended the critical alert")
	}
	l.tell(6*second, ended(warning, 6*second))
	l.tell(6*second, ended(critical, 6*second))
	if l.alert(critical).Cleared == 0 || l.alert(warning).ClearedBy != "ada" {
		t.Errorf("after the value recovered: %+v and %+v", l.alert(warning), l.alert(critical))
	}
}

func TestAClearByHandEndsTheMilderAlertsBeforeIt(t *testing.T) {
	l := newLedger(t, hot, "a")
	warning, critical := escalate(l)
	l.clear(5*second, critical, "ada")
	l.tell(6*second, warning) // Its task has not heard yet.
	if l.alert(warning).ClearedBy != "ada" || l.alert(critical).Cleared != t0+5*second {
		t.Errorf("they are %+v and %+v", l.alert(warning), l.alert(critical))
	}
}

func TestAWaiverFromBeforeAClearByHandHidesNoAlert(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(second, f)
	onItsWay := l.waiver(6*second, "a")
	l.clear(5*second, f, "ada")
	l.apply(6*second, state.Command{Progress: onItsWay})
	if doubts := l.unseen(f.Slot); len(doubts) != 1 || !doubts[0].Span.Has(t0+5*second) {
		t.Errorf("the task is asked to judge %+v", doubts)
	}
	again := found(1, 5*second+plan.Tick)
	l.tell(7*second, again)
	if l.alert(again).Cleared != 0 {
		t.Error("the new alert is not active")
	}
}

func TestNoNoteIsLostInAnyOrder(t *testing.T) {
	f := found(1, second)
	actions := []records.Action{
		{Alert: idOf(f), Ack: records.Ack{By: "ada", Note: "crew sent", At: 1}},
		{Alert: idOf(f), Ack: records.Ack{By: "bo", Note: "crew is late", At: 2}},
		{Alert: idOf(f), Clear: true, Ack: records.Ack{By: "cy", Note: "fixed", At: 3}},
		{Alert: idOf(f), Clear: true, Ack: records.Ack{By: "di", Note: "checked", At: 4}},
	}
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {1, 3, 0, 2, 3, 1}} {
		l := newLedger(t, hot, "a")
		l.tell(second, f)
		for _, i := range order {
			l.apply(5*second, state.Command{Actions: actions[i : i+1]})
		}
		if alert := l.alert(f); !slices.Equal(alert.Notes(), actions) || alert.Ack.By != "ada" {
			t.Errorf("in the order %v, %s acknowledged it, and its notes are %+v", order, alert.Ack.By, alert.Notes())
		}
	}
}

func TestTheFirstAcknowledgementCountsThoughItComesSecond(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, second)
	l.tell(second, f)
	first := records.Action{Alert: idOf(f), Ack: records.Ack{By: "desk", At: t0 + 2*second}}
	l.apply(5*second, state.Command{Actions: []records.Action{{Alert: idOf(f), Ack: records.Ack{By: "crew", Note: "on it", At: t0 + 5*second}}}})
	if l.alert(f).Shows(first) {
		t.Error("headquarters would take the first for delivered")
	}
	l.apply(6*second, state.Command{Actions: []records.Action{first}})
	if alert := l.alert(f); *alert.Ack != first.Ack || len(alert.Notes()) != 1 || !alert.Shows(first) {
		t.Errorf("it has %+v, and the notes %+v", alert.Ack, alert.Notes())
	}
}

func TestAnAlertInThePlaceOfAClearedOneNamesThePerson(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 3*second)
	l.tell(3*second, f)
	l.clear(5*second, f, "ada")
	l.idle(6 * second)
	moved, other := ended(found(1, second), 5*second), ended(found(2, second), 5*second)
	for _, next := range []state.Finding{standing(f, records.Withdrawn), moved, other} {
		l.tell(7*second, next)
	}
	if l.alert(moved).ClearedBy != "ada" || l.alert(other).ClearedBy != "" {
		t.Errorf("they are %+v and %+v", l.alert(moved), l.alert(other))
	}
	if l.tell(8*second, ended(moved, 2*second)); l.alert(moved).ClearedBy != "" {
		t.Errorf("once it has proved to recover, it is %+v", l.alert(moved))
	}
}

func TestAClearThatCrossesWithAWithdrawalStillCounts(t *testing.T) {
	l, f := newLedger(t, hot, "a"), found(1, 3*second)
	l.tell(3*second, f)
	l.tell(6*second, standing(f, records.Withdrawn))
	l.apply(7*second, state.Command{Actions: []records.Action{{Alert: idOf(f), Clear: true, Ack: records.Ack{By: "ada", At: t0 + 5*second}}}})
	if alert := l.alert(f); alert.Stopped != t0+5*second || alert.ClearedBy != "ada" || len(l.unseen(f.Slot)) != 1 {
		t.Errorf("it is %+v, and its task is asked to judge %+v", alert, l.unseen(f.Slot))
	}
}
