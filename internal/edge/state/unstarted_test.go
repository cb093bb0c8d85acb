package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A new ledger can get its rules from headquarters before it has its first view.
func TestRulesThatComeBeforeTheFirstViewWaitToBePlaced(t *testing.T) {
	l := &ledger{State: state.New(1), t: t}
	l.apply(0, state.Command{Config: &records.Config{Version: 1, Catalog: catalog.Reference(1, 6)}})
	l.setRules(0, hot, "read gearbox temps | compare with farm | alert if above 10")
	if len(l.Duties()) == 0 {
		t.Fatal("there is nothing to place")
	}
	if astray := l.Astray("a"); astray != nil {
		t.Errorf("with no view, %v are astray", astray)
	}
	for share := range l.Duties() {
		if order := l.OrderOf(share); order != nil {
			t.Errorf("with no view, %v goes to %v", share, order)
		}
	}
	l.apply(second, state.Command{View: &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"}})
	for slot, task := range l.Tasks {
		if task.Owner != "a" {
			t.Errorf("%+v is with %q", slot, task.Owner)
		}
	}
}
