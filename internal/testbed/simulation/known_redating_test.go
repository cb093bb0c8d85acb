//go:build known

package simulation

import "testing"

// These are expected to fail: see known/README.md.

func TestKnownBacklogOfAFastClockStallsForMinutes(t *testing.T) {
	play(t, stalledBacklog(2*minute), nil, standing(1))
}
