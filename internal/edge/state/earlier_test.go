package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestANewLedgerFinishesACheck(t *testing.T) {
	old, f := newLedger(t, hot, "a"), found(1, second)
	old.tell(2*second, f)
	had := old.alert(f)
	id := had.ID()
	clear(old.Unsent)
	clear(old.Unsealed)
	if had.Checking = true; !old.OwesHQ(id) {
		t.Error("it would not be kept")
	}

	next := newLedger(t, hot, "a")
	had.Time = next.Started - second
	id = had.ID()
	next.apply(3*second, state.Command{Notices: []state.Notice{state.NoticeOf(&had.Alert)}})
	if !next.Alerts[id].Checking {
		t.Error("its check has ended before any sample has crossed")
	}
	next.apply(4*second, state.Command{Updated: []state.Updated{{Alert: id, Edition: next.Outdated[id].Edition}}})
	if next.Alerts[id].Checking {
		t.Error("its check doesn't end")
	}
}
