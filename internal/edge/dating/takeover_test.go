package dating

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAStepBackWithinAFlushHasAnAnswerFromThatFlushOn(t *testing.T) {
	for _, errors := range [][2]float64{{0, -5}, {0, -40}, {0, -3600}, {12, 0}} {
		for flushes := 21; flushes <= 25; flushes++ {
			ahead := func(t float64) float64 { return after100(errors[0], errors[1])(t - 1) }
			samples := inFlushesOf5(story(ahead, always(0), sample.Span{})[:flushes*50])
			Periodic(samples, period, nil, Terms{})
			if bad := misdated(samples); len(bad) > 0 {
				t.Errorf("with %v and %d flushes, %d are misdated, from %+v", errors, flushes, len(bad), bad[0])
			}
		}
	}
}

func TestOldSamplesBesideOrBetweenLiveFlushesStay(t *testing.T) {
	for count := 1; count <= 60; count++ {
		for after := sample.Time(0); after < 5*second; after += period {
			all := inFlushesOf5(story(always(0), always(0), sample.Span{})[:1000])
			samples := slices.Concat(all[:300], all[500:], arriving(all[350:350+count], 100*second+after))
			Periodic(samples, period, nil, Terms{})
			if bad := misdated(samples); len(bad) > 0 {
				t.Fatalf("%d samples that come %v s after a flush are moved", count, after.Seconds())
			}
		}
	}
}

// Else some of a kind's sensors would move, and the others would seem silent.
func TestAStepBackWithinAShuffledFlushHasAnAnswer(t *testing.T) {
	for n := range *gateways {
		samples := inFlushesOf5(story(func(t float64) float64 { return after100(0, -40)(t - 1) }, always(0), sample.Span{})[:1050])
		copy(samples[1000:], shuffle(rand.New(rand.NewPCG(*firstSeed+n, 6)), samples[1000:], 7, 105*second))
		Periodic(samples[800:], period, nil, Terms{})
		if bad := misdated(samples); len(bad) > 0 {
			t.Fatalf("seed %d: %d are misdated, from %+v", *firstSeed+n, len(bad), bad[0])
		}
	}
}

// Else its samples would move back, and forth again, and cross the link each time.
func TestAFirstAnswerStandsWhileABacklogComes(t *testing.T) {
	all := story(after100(0, -60), always(0), sample.Span{})
	samples := slices.Concat(all[:1050], arriving(all[1050:1200], 200*second))
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

// The second run's next flush ends where the first run's last began. That one still follows the flush before it, which came in turn.
func TestAStepBackOfWholeFlushesKeepsItsAnswer(t *testing.T) {
	for _, back := range []float64{5, 10, 15, 20} {
		for flushes := 21; flushes <= 27; flushes++ {
			ahead := func(t float64) float64 { return after100(0, -back)(t - 3) }
			samples := inFlushesOf5(story(ahead, always(0), sample.Span{})[:flushes*50])
			if back > 5 { // The log has the entries of one arrival by their stamps.
				slices.SortStableFunc(samples[1000:1050], func(a, b Sample) int { return cmp.Compare(a.Stamp, b.Stamp) })
			}
			Periodic(samples, period, nil, Terms{})
			if bad := misdated(samples); len(bad) > 0 {
				t.Errorf("with %v s and %d flushes, %d are misdated, from %+v", back, flushes, len(bad), bad[0])
			}
		}
	}
}

// The source has been heard in two flushes, 5 s apart, so it is not yet live.
func TestAStepBackInASourcesThirdFlushHasAnAnswer(t *testing.T) {
	ahead := func(t float64) float64 { return after100(0, -40)(t - 3) }
	samples := inFlushesOf5(story(ahead, always(0), sample.Span{})[900:1050])
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d samples wait for their times", len(bad))
	}
}

// The same, for a source that had been live before a pause.
func TestAStepBackInTheThirdFlushAfterAPauseHasAnAnswer(t *testing.T) {
	ahead := func(t float64) float64 { return after100(0, -12)(t - 3) }
	samples := inFlushesOf5(story(ahead, always(0), sample.Span{From: 70 * second, To: 90 * second})[500:850])
	Periodic(samples, period, nil, Terms{Settled: epoch + 80*second})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d samples wait for their times", len(bad))
	}
}
