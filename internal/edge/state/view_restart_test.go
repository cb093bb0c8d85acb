package state_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestAnEdgeThatRestartsOnABadDiskIsTakenBackOnlyIfItIsNeeded(t *testing.T) {
	sound, slow, restarted := state.Sighting{Boot: 1}, state.Sighting{Boot: 1, Unfit: true, OnlyDisk: true}, state.Sighting{Boot: 2, Unfit: true, OnlyDisk: true}
	for name, c := range map[string]struct {
		seen map[string]state.Sighting
		want state.Member // Of edge a, or zero if the view stays.
	}{
		"alone":          {map[string]state.Sighting{"a": restarted}, state.Member{Role: state.Live, Boot: 2, Since: 9}},
		"one of two":     {map[string]state.Sighting{"a": restarted, "b": sound}, state.Member{Role: state.Live, Boot: 2, Since: 9}},
		"beside one":     {map[string]state.Sighting{"a": {Boot: 2}, "b": slow}, state.Member{Role: state.Live, Boot: 2, Since: 9}},
		"one of three":   {map[string]state.Sighting{"a": restarted, "b": sound, "c": sound}, state.Member{Role: state.Down, Since: 9}},
		"no restart":     {map[string]state.Sighting{"a": slow, "b": sound}, state.Member{}},
		"its clock, too": {map[string]state.Sighting{"a": {Boot: 2, Unfit: true}, "b": sound}, state.Member{}},
	} {
		view := state.View{Edges: map[string]state.Member{}}
		for edge := range c.seen {
			view.Edges[edge] = state.Member{Role: state.Live, Boot: 1}
		}
		if got := view.Next(9, "a", slices.Sorted(maps.Keys(c.seen)), c.seen)["a"]; got != c.want {
			t.Errorf("%s: it is %+v, want %+v", name, got, c.want)
		}
	}
}
