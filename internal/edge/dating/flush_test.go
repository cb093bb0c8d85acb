package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The last that is settled came in the middle of a flush, seconds after its time. That is not its gateway's delay.
func TestAStepBackWithinAFlushGetsAllOfItsOffset(t *testing.T) {
	samples := story(after100(0, -40), always(0), sample.Span{})[20:1320]
	for i, message := range slices.Collect(slices.Chunk(samples, 10)) {
		copy(message, arriving(message, sample.Time(7+i/5*5)*second+sample.Time(i%5)*ms))
	}
	Periodic(samples, period, nil, Terms{Settled: epoch + 102*second + 2*ms})
	if got := samples[len(samples)-1].Offset; distance(got, 40*second) > period {
		t.Errorf("its offset is %v s", got.Seconds())
	}
}
