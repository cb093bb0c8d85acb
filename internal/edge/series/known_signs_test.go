//go:build known

package series_test

import (
	"slices"
	"testing"
)

// This is expected to fail: see known/README.md.

func TestKnownALegThatSendsItsBacklogNewestFirstShowsNoLife(t *testing.T) {
	first := legOfASwitch(1, false, func(second int) int { return second })
	late := legOfASwitch(2, false, func(second int) int { return max(second, 48-second) })
	if got, want := slices.Max(secondsHeard(first, late)), slices.Max(secondsHeard(first)); got != want {
		t.Errorf("it is last heard at %d s, want %d", got, want)
	}
}
