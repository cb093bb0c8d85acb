//go:build known

package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

func TestKnownASteadySensorsResendBeforeAStepCountsOnce(t *testing.T) {
	varying, again, first := resentBeforeAStep(5*second, period, 55*second)
	if samples := dateTogether(period, withOneValue(varying))[0]; samples[again].Offset != samples[first].Offset {
		t.Error("the resend counts again")
	}
}

// The other sensor has new values for just those stamps. A second run with no gap is the same input.
func TestKnownAResendOfACycleInItsOwnGapCountsOnce(t *testing.T) {
	span := sample.Span{From: 104 * second, To: 105 * second}
	whole := story(after100(0, -10), always(0), sample.Span{})[:1800]
	_, cyclic := resentBesideASecondRun(2, span, sample.Span{}, 107*second)
	cyclic = slices.Insert(cyclic, 1040, arriving(cyclic[940:950], span.To+10*ms)...)
	if _, gapless := resentBesideASecondRun(2, sample.Span{}, sample.Span{}, 107*second); !slices.Equal(cyclic[:len(gapless)], gapless) {
		t.Fatal("the two histories differ")
	}
	if dateTogether(period, whole, cyclic); countKept(cyclic) != len(cyclic)-10 {
		t.Error("the resend counts again")
	}
}
