//go:build known

package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

// A sensor of 10 Hz has eleven samples in one second, and the last goes to another edge. A resend of the first is the same input.
func TestKnownAReturnInAnOverfullSecondIsKept(t *testing.T) {
	s := story{shape: tenHertz}
	var message []Reading
	for value := range 10 {
		message = append(message, says(second, float64(value)))
	}
	s.send(2*second, message...)
	s.send(2*second+ms, message[0])
	if kept := len(pointsOf(s.read(between(0, 2*second)).Runs, 0)); kept != 11 {
		t.Errorf("%d of 11 samples are kept", kept)
	}
}

// The next second comes before the second half of one, whose first half has only one value.
func TestKnownTheOvertakenRestOfATwinsSteadySecondLiesInAHole(t *testing.T) {
	s := story{shape: tenHertz}
	for n := range sample.Time(120) {
		r := says(n/10*second, float64(n))
		if r.SetLeg(LegOf(1)); n <= 100 || n >= 110 { // Its primary logs that value once.
			s.send(n*100*ms+10*ms, r)
		}
	}
	if len(s.read(between(10*second-1, 11*second)).Holes) == 0 {
		t.Error("half a second is missing, and leaves no hole")
	}
}
