//go:build known

package series

import "testing"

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
