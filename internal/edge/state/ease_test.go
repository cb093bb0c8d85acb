package state_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestAnEasedEdgeGivesUpThatPartOfItsLanesAndAsksForThemAfterwards(t *testing.T) {
	l := edgetest.NewLedger(48, "a", "b", "c")
	var easedAt uint64
	ease := func(after uint64, parts int) (primary, holds, astray int) {
		l.Apply(state.Command{Easing: &state.Easing{After: after, Eased: presence.Eased{"a": parts}}})
		l.Read(func(s *state.State) {
			for _, lanes := range s.Lanes {
				if lanes[0].Primary == "a" {
					primary++
				}
				if slices.Contains(lanes[0].Order[:2], "a") {
					holds++
				}
			}
			easedAt, astray = s.EasedAt, len(s.Astray("a"))
		})
		return primary, holds, astray
	}
	for _, step := range []struct{ parts, primary, holds, astray int }{{2, 12, 24, 0}, {8, 0, 0, 0}, {6, 0, 8, 4}} {
		if primary, holds, astray := ease(easedAt, step.parts); primary != step.primary || holds != step.holds || astray != step.astray {
			t.Errorf("it is primary of %d lanes, first or second choice of %d, and lacks %d; want %+v", primary, holds, astray, step)
		}
	}
	if _, holds, _ := ease(0, 0); holds != 8 {
		t.Error("an outdated command was applied")
	}
}
