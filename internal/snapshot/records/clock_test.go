package records

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestOneErrorHasOneFigureExceptInEarlierReleasesEntries(t *testing.T) {
	for spares, want := range map[bool]sample.Time{true: -4998, false: -4988} {
		var clocks []Clock
		for i, ms := range []sample.Time{-4998, -2198, -4988} {
			clocks = AddClock(clocks, Clock{Sensors: []SensorID{1}, From: sample.Time(i) * sample.Minute, Offset: ms * sample.Millisecond, Spares: spares})
		}
		if got := LastClock(clocks, 1, sample.Forever).Offset / sample.Millisecond; got != want {
			t.Errorf("the offset is %d ms, want %d", got, want)
		}
	}
}
