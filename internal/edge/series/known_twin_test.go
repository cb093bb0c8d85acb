//go:build known

package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

// Each twin sends "on" and "off" with one time in a message of its own, and one lags.
func TestKnownATwinsChangesOfOneTimeCountOnce(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 0))
	for i, value := range []float64{1, 0, 1, 0} {
		s.send(second+sample.Time(i)*100*ms, says(second, value))
	}
	if got := describe(s.read(between(0, 2*second-1))); got != "1s=1 1.000000001s=0" {
		t.Errorf("the pulse counts twice: %s", got)
	}
}
