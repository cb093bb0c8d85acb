package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func declared(parts ...[]Sample) []Sample {
	samples := slices.Concat(parts...)
	for i := range samples {
		samples[i].InOrder = true
	}
	return samples
}

func TestADeclaredOrderDatesAStepBackByItsFirstMessage(t *testing.T) {
	for _, errors := range [][2]float64{{0, -3}, {0, -40}, {0, -3600}, {12, 0}, {60, 12}} {
		for count := 1; count <= 50; count++ {
			all := story(after100(errors[0], errors[1]), always(0), sample.Span{})
			samples := declared(all[:1000], arriving(all[1000:1000+count], 100*second+sample.Time(count)*period+10*ms))
			Periodic(samples, period, nil, Terms{})
			if bad := misdated(samples); len(bad) > 0 || samples[1000].Unverified {
				t.Fatalf("with %v and %d samples, %d are misdated: %+v", errors, count, len(bad), samples[1000])
			}
		}
	}
}

func TestADeclaredOrderMovesNothingOfARightClock(t *testing.T) {
	all := story(always(0), always(0), sample.Span{})
	for name, samples := range map[string][]Sample{
		"a retry":                     declared(all[:1000], arriving(all[900:950], 105*second)),
		"a retry with more":           declared(all[:1000], arriving(all[900:1050], 105*second)),
		"what an edge has held up":    declared(all[:900], all[950:1000], arriving(all[900:950], 105*second)),
		"a cut backlog after a birth": declared(all[:1000], arriving(all[1999:2000], 200*second), arriving(all[1500:1600], 200*second+50*ms)),
	} {
		Periodic(samples, period, nil, Terms{})
		if i := slices.IndexFunc(samples, func(s Sample) bool { return s.Offset != 0 }); i >= 0 {
			t.Errorf("%s is moved: %+v", name, samples[i])
		}
	}
}

// Until the backlog ends, the sensor may as well have paused.
func TestADeclaredOrderLaysABacklogsSecondRunJustAfterItsFirst(t *testing.T) {
	all := story(after100(0, -12), always(0), sample.Span{})
	for end, isLoose := range map[int]bool{1100: true, 1500: true, 1690: false} {
		samples := declared(all[:900], arriving(all[900:end], 170*second))
		for i := range samples[1000:] {
			samples[1000+i].Arrived += ms
		}
		for _, settled := range []sample.Time{0, samples[999].Arrived} {
			Periodic(samples, period, nil, Terms{Settled: settled})
			if got := samples[end-1]; distance(got.Offset, 12*second) > period || isLoose && !got.Unverified {
				t.Errorf("up to sample %d, the last is %+v", end, got)
			}
		}
	}
}

func final(samples []Sample) []Sample {
	samples = slices.Clone(samples)
	for i := range samples {
		samples[i].Final = true
	}
	return samples
}

func TestOneNewValueOnAFinalStampDatesAStepBack(t *testing.T) {
	for _, errors := range [][2]float64{{0, -3}, {0, -40}} {
		for count := 1; count <= 50; count++ {
			all := story(after100(errors[0], errors[1]), always(0), sample.Span{})
			samples := final(slices.Concat(all[:1000], arriving(all[1000:1000+count], 100*second+sample.Time(count)*period+10*ms)))
			Periodic(samples, period, nil, Terms{})
			if bad := misdated(samples); len(bad) > 0 || samples[1000].Unverified {
				t.Fatalf("with %v and %d samples, %d are misdated: %+v", errors, count, len(bad), samples[1000])
			}
		}
	}
}

// The first run's last flush has a stretch that comes just after its end, and only that end is settled.
func TestAStepBackOverFinalStampsShowsAfterAFlushThatIsPartlySettled(t *testing.T) {
	all := story(after100(0, -12), always(0), sample.Span{})
	const ended = 100*second + 10*ms
	samples := final(slices.Concat(all[:950], arriving(slices.Concat(all[950:970], all[973:1000]), ended), arriving(all[970:973], ended+ms), arriving(all[1000:1050], ended+5*second)))
	Periodic(samples, period, nil, Terms{Settled: epoch + ended})
	if bad := misdated(samples); len(bad) > 0 || samples[1000].Unverified {
		t.Fatalf("%d are misdated: %+v", len(bad), samples[1000])
	}
}

// A look may come at any point of a backlog.
func TestFinalSamplesOfARightClockNeverMove(t *testing.T) {
	eachDrawn(func(seed uint64, g *gateway) {
		for end := len(g.samples); g.kind() == "right" && end > 0; end -= 397 {
			samples := final(g.samples[:end])
			Periodic(samples, period, nil, Terms{})
			if i := slices.IndexFunc(samples, func(s Sample) bool { return s.Offset != 0 }); i >= 0 {
				t.Fatalf("seed %d: of %d samples, one is moved: %+v", seed, end, samples[i])
			}
		}
	})
}
