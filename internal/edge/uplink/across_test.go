package uplink

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAHeavyPictureGoesAcrossAFewTurbinesAtATime(t *testing.T) {
	const kinds = 57
	for _, turbines := range []int{18, 180} {
		var groups []sample.Group
		for i := range turbines * kinds {
			groups = append(groups, sample.Group{Turbine: 1 + i/kinds, Kind: sample.KindID(i % kinds)})
		}
		before := slices.Clone(groups)
		ordered := acrossTurbines(groups)
		left, most := map[int]int{}, 0 // Of the turbines that it has begun.
		for i, g := range ordered {
			if i > 0 && i < maxPulls && g.Turbine == ordered[i-1].Turbine {
				t.Fatalf("turbine %d has two pulls in a row", g.Turbine)
			}
			if left[g.Turbine]++; left[g.Turbine] == kinds {
				delete(left, g.Turbine)
			}
			most = max(most, len(left))
		}
		if most > 10 || len(left) > 0 || len(ordered) != len(before) || !slices.Equal(groups, before) {
			t.Errorf("of %d turbines, %d are begun at once, and %d never end", turbines, most, len(left))
		}
	}
}
