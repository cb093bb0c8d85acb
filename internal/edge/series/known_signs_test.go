//go:build known

package series_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

func TestKnownASwitchIsNotHeardAfterItsLastSignHasCome(t *testing.T) {
	entries := legOfASwitch(1, false, func(second int) int { return second })
	for i := range entries {
		entries[i].Arrived += 400 * sample.Millisecond
	}
	if last := slices.Max(secondsHeard(entries)); last > 20 {
		t.Errorf("its last sign came at 20.4 s, and it is heard at %d s", last)
	}
}
