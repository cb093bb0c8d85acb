package records_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestOneErrorKeepsOneOffsetThoughItIsFoundToBeginEarlier(t *testing.T) {
	first := records.Clock{From: 58 * sample.Second, Offset: -11652 * sample.Millisecond, Sensors: []records.SensorID{1}}
	second := records.Clock{From: 54 * sample.Second, Offset: -11152 * sample.Millisecond, Sensors: first.Sensors}
	clocks := records.AddClock(records.AddClock(nil, first), second)
	for _, stamp := range []sample.Time{55 * sample.Second, sample.Minute} {
		if got := records.LastClock(clocks, 1, stamp); got == nil || got.Offset != first.Offset {
			t.Errorf("at %v s the clock is %+v", stamp.Seconds(), got)
		}
	}
}
