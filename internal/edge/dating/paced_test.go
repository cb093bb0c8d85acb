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

// On slow disks, a live gateway that waits for its answers is always paced.
func TestALagThatOutlastsTheFarmsPaceIsASlowClock(t *testing.T) {
	for name, c := range map[string]struct{ ahead, delay func(float64) float64 }{
		"always slow":                 {always(-3600), always(0)},
		"a step back":                 {after100(0, -3600), always(0)},
		"a backlog that gains 1%":     {always(0), func(t float64) float64 { return 1500 - t/100 }},
		"a backlog that loses 1%":     {always(0), func(t float64) float64 { return 1500 + t/100 }},
		"one that loses, and regains": {always(0), func(t float64) float64 { return 1500 + min(t, 150-t)/10 }},
	} {
		samples := story(c.ahead, c.delay, sample.Span{})
		for i := range samples {
			samples[i].Paced = true
		}
		Periodic(samples, period, nil, Terms{})
		if bad := misdated(samples); len(bad) > 0 {
			t.Errorf("%s: %d misdated, from %+v", name, len(bad), bad[0])
		}
	}
}
