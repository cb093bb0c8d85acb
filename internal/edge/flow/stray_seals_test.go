package flow

import "testing"

// A run has the sensors of only its first alert's turbine.
func TestStraysOfDifferentTurbinesShareNoRun(t *testing.T) {
	var first, second sealing
	first.Key.Turbine, second.Key.Turbine = 1, 2
	if first.sharesWith(&second) || !first.sharesWith(&first) {
		t.Error("alerts with no slot must share a run just if they have one key")
	}
}
