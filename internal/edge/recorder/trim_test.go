package recorder

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestTheOldestSectionsGoUnlessTheyAreAwaited(t *testing.T) {
	r := New("a")
	for turbine := range 6 {
		to := Channel{Group: sample.Group{Turbine: turbine}}
		r.Marker(to, Marker{Opens: true})
		r.Data(to, make([]byte, usualBytes/4), nil)
		r.Marker(to, Marker{Closes: true, Position: second})
	}
	r.Take(sample.Group{}, seconds(0, 2), 0)
	r.Trim(0)
	for turbine, want := range []int{1, 0, 0, 1, 1, 1} {
		if got := len(r.reels[sample.Group{Turbine: turbine}]); got != want {
			t.Errorf("turbine %d has %d sections", turbine, got)
		}
	}
}
