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

// A live gateway's stamps go back an hour while the farm paces it. Takers stop saying that once they have an offset.
func TestAPacedStepBackGetsAFirstAnswerThatOnlyItsLagCanProve(t *testing.T) {
	changesAt160 := func(rate float64) func(float64) float64 {
		return func(t float64) float64 { return after100(0, -3600+max(0, t-160)*rate)(t) }
	}
	for name, c := range map[string]struct {
		ahead func(float64) float64
		final sample.Time
	}{"a step": {changesAt160(0), sample.Hour}, "a backlog that then gains": {changesAt160(0.3), 0}, "one that then loses": {changesAt160(-0.3), 0}} {
		samples := story(c.ahead, always(0), sample.Span{})
		for i := range samples {
			samples[i].Paced = 1010 <= i && i < 1100
		}
		for through, want := range map[int]sample.Time{103: sample.Hour, 160: sample.Hour, 400: c.final} {
			some := samples[:through*10]
			course := Periodic(some, period, nil, Terms{})
			if !agree(some[1000].Offset, want) || !agree(some[len(some)-1].Offset, want) || want != 0 && course.isSettled() != (through == 400) {
				t.Errorf("%s: at %d s the offset is %v, and settled: %t", name, through, some[1000].Offset.Seconds(), course.isSettled())
			}
		}
	}
}
