package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// An edge that is back in reach reports before it has heard what became of it.
func TestOfADroppedEdgesWaitsOnlyItsMovesStand(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		l, doubt, move := newLedger(t, hot, "a", "b", "c"), backlogOf(1), backlogOf(2)
		if move.HeldUntil = sample.Forever; isDropped {
			l.setMember(105*second, "a", state.Member{Role: state.Down})
		}
		l.apply(110*second, state.Command{Report: &state.Report{Edge: "a", As: edgetest.Live("a"), Undated: []state.Undated{move, doubt}}})
		if want := map[bool]int{false: 2, true: 1}[isDropped]; len(l.Undated) != want || !l.Undated[0].IsMove() {
			t.Errorf("dropped: %t, and the ledger has %+v", isDropped, l.Undated)
		}
	}
}
