//go:build known

package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

// The source has been heard in two flushes, 5 s apart, so it is not yet live.
func TestKnownAStepBackInASourcesThirdFlushHasAnAnswer(t *testing.T) {
	ahead := func(t float64) float64 { return after100(0, -40)(t - 3) }
	samples := inFlushesOf5(story(ahead, always(0), sample.Span{})[900:1050])
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d samples wait for their times", len(bad))
	}
}

func TestKnownASteadySensorsResendBeforeAStepCountsOnce(t *testing.T) {
	varying, again, first := resentBeforeAStep(5*second, period, 55*second)
	if samples := dateTogether(period, withOneValue(varying))[0]; samples[again].Offset != samples[first].Offset {
		t.Error("the resend counts again")
	}
}
