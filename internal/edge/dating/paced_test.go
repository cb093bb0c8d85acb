package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestABacklogThatTheFarmReadsAtTheClocksPaceIsNoSlowClock(t *testing.T) {
	const lag = 25 * sample.Minute
	for paced, want := range map[bool]sample.Time{true: 0, false: lag} {
		var samples []Sample
		for at := sample.Hour; at < sample.Hour+sample.Minute; at += sample.Second {
			samples = append(samples, Sample{Stamp: at, Arrived: at + lag, Paced: paced})
		}
		if Periodic(samples, sample.Second, nil, Terms{}); samples[len(samples)-1].Offset != want {
			t.Errorf("paced %v: the offset is %v", paced, samples[len(samples)-1].Offset)
		}
	}
}
