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

func TestAStepBackIsFoundWhereEachFlushComesNewestFirst(t *testing.T) {
	samples := story(after100(0, -3600), always(0), sample.Span{})
	for i, flush := range slices.Collect(slices.Chunk(samples, 50)) {
		var sent []Sample
		for n, message := range slices.Backward(slices.Collect(slices.Chunk(flush, 20))) {
			sent = append(sent, arriving(message, sample.Time(i+1)*5*second+sample.Time(10-n)*ms)...)
		}
		copy(flush, sent)
	}
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}
