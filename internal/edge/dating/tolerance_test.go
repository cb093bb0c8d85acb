package dating

import (
	"math"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The lag before a step is measured over whatever a look has read. If that decided, each look could undo the last.
func TestAStepBackOfJustTheToleranceHasOneAnswerWhateverIsSettled(t *testing.T) {
	for phase := range 40 {
		wanders := func(t float64) float64 { return 0.05 + 0.04*math.Sin((t+3*float64(phase))/20) }
		var offsets []sample.Time
		for settled := 10 * second; settled <= 100*second; settled += 10 * second {
			samples := story(after100(0, -2), wanders, sample.Span{})
			samples = samples[:len(samples)/3]
			Periodic(samples, period, nil, Terms{Settled: epoch + settled})
			offsets = append(offsets, samples[len(samples)-1].Offset)
		}
		if slices.Max(offsets)-slices.Min(offsets) > steadyWithin {
			t.Errorf("in phase %d the offsets are %v", phase, offsets)
		}
	}
}
