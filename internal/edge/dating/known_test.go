//go:build known

package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md. Two messages with the same stamps change places.
func TestKnownShuffledMessagesKeepTheirSidesOfAStepBack(t *testing.T) {
	samples := story(after100(0, -12), always(0), sample.Span{})
	backlog := slices.Collect(slices.Chunk(slices.Clone(samples[950:1300]), 10))
	backlog[2], backlog[14] = backlog[14], backlog[2]
	for i, message := range backlog {
		copy(samples[950+10*i:], arriving(message, 130*second+sample.Time(10+i)*ms))
	}
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}
