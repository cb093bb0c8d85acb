//go:build known

package series

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

// The lagging leg starts under a new name. Its 1 is just what the first would send if the value had returned.
func TestKnownATwinsNewLegCountsOnce(t *testing.T) {
	s := story{shape: switches}
	for i, leg := range []Leg{legA, legA, legB.AsNew(), legB.AsNew()} {
		s.send(second+sample.Time(i)*100*ms, on(leg, says(second, float64(1-i%2))))
	}
	if got := fmt.Sprint(valuesOf(pointsOf(s.read(between(0, 2*second-1)).Runs, 0))); got != "[1 0]" {
		t.Errorf("the pulse counts twice: %s", got)
	}
}
