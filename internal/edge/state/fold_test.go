package state_test

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// edited returns a ledger whose rule has had another limit each minute.
func edited(t *testing.T, edits int) *ledger {
	l := newLedger(t, hot, "a", "b")
	for i := 1; i <= edits; i++ {
		l.setRules(sample.Time(i)*sample.Minute, fmt.Sprint("read nacelle temp | alert if above ", 70+i))
		l.waive(sample.Time(i)*sample.Minute+second, "a", "b", "a")
	}
	return l
}

func TestTenTimesTheEditsLeaveNoMoreTasks(t *testing.T) {
	if few, many := len(edited(t, 2).Tasks), len(edited(t, 20).Tasks); many > few {
		t.Errorf("2 edits leave %d tasks, and 20 leave %d", few, many)
	}
}

func TestLateInputIsJudgedByARuleOfManyEditsAgo(t *testing.T) {
	l := edited(t, 5)
	now, before := l.Now-t0, len(l.Tasks)
	l.late(now, 3, between(10*second, 12*second)) // The next version reads that time too, to fill its windows.
	if task := l.Tasks[slot(3)]; task == nil || task.Owner == "" || len(l.Tasks) != before+2 || len(l.unseen(slot(3))) != 1 {
		t.Fatalf("the task is %+v, one of %d more", task, len(l.Tasks)-before)
	}
	l.setRules(now, smoothed)
	l.tell(now, found(3, 11*second))
	if alert := l.alert(found(3, 11*second)); alert.Version != 2 || alert.StoppedBy != state.RuleGone {
		t.Errorf("the alert is %+v", alert)
	}
}

func TestANoticeIsJudgedByARuleOfManyEditsAgo(t *testing.T) {
	l := edited(t, 5)
	l.show(l.Now-t0, found(3, 11*second))
	if alert := l.alert(found(3, 11*second)); alert.Standing != records.Provisional || len(l.unseen(slot(3))) != 1 {
		t.Errorf("the alert is %+v", alert)
	}
}

func TestFoldedTasksAreKeptForADay(t *testing.T) {
	l := edited(t, 5)
	if l.idle(sample.Hour); len(l.Lines) != 6 {
		t.Errorf("after an hour there are %d lines", len(l.Lines))
	}
	if l.idle(state.LateLimit + sample.Hour); len(l.Lines) != 1 || len(l.Folds) != 0 {
		t.Errorf("after a day there are %d lines and %d folds", len(l.Lines), len(l.Folds))
	}
}
