package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAnAlertSaysWhenItsEndWasTakenBack(t *testing.T) {
	for notes, want := range map[bool]sample.Time{true: t0 + 30*sample.Second, false: 0} {
		l, f := newLedger(t, "read nacelle temp | alert if above 70", "a", "b", "c"), found(1, 10*sample.Second)
		l.tell(20*sample.Second, ended(f, 15*sample.Second))
		owner := l.Tasks[f.Slot].Owner
		progress := &state.Progress{Edge: owner, As: l.View.Edges[owner], RoutingAt: l.RoutingAt, Findings: []state.Finding{f}}
		l.apply(30*sample.Second, state.Command{Progress: progress, DatesReversals: notes})
		if got := l.alert(f); got.Cleared != 0 || got.Reopened != want {
			t.Errorf("it is %+v, want it reopened at %d", got, want)
		}
	}
}
