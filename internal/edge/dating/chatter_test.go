package dating

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock steps back 10 s about when its gateway is cut off. One sensor's values go round in a time that divides the step, so
// that its second run echoes its first. Another's show that those messages are no resends.
func TestASensorThatRepeatsItselfKeepsItsSecondRun(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 5))
		cycle, from, most := oneOf[uint64](r, 2, 5, 20), oneOf(r, 1000, 1020), oneOf(r, 9, 25, 300)
		shows := story(after100(0, -10), always(0), sample.Span{})[:1800]
		copy(shows[from:], shuffle(r, shows[from:1300], most, 130*second+10*ms))
		fresh := Fresh{}
		fresh.Add(shows)
		samples := slices.Clone(shows)
		for i := range samples {
			samples[i].Says = samples[i].Says / uint64(period) % cycle
		}
		Periodic(samples, period, fresh, Terms{})
		for i := range samples {
			samples[i].Says = shows[i].Says
		}
		if bad := misdated(samples); len(bad) > 0 {
			t.Errorf("seed %d: with a cycle of %d and messages of %d, %d are misdated, from %+v", *firstSeed+n, cycle, most, len(bad), bad[0])
		}
	}
}

// resentBesideASecondRun has a clock step back 10 s at 100 s. The message of some second also resends a span of the first run.
// It returns the samples of two sensors: one never repeats a value, and the other goes round a cycle.
func resentBesideASecondRun(cycle uint64, gap, resent sample.Span, at sample.Time) (varying, cyclic []Sample) {
	all := story(after100(0, -10), always(0), gap)[:1800]
	arrived := epoch + at + 10*ms
	next := slices.IndexFunc(all, func(s Sample) bool { return s.Arrived == arrived })
	varying = slices.Concat(all[:next], arriving(all[resent.From/period:resent.To/period], arrived-epoch), all[next:])
	cyclic = slices.Clone(varying)
	for i := range cyclic {
		cyclic[i].Says = cyclic[i].Says / uint64(period) % cycle
	}
	return varying, cyclic
}

// countKept counts samples of one stamp and offset once.
func countKept(samples []Sample) int {
	kept := map[[2]sample.Time]bool{}
	for _, s := range samples {
		kept[[2]sample.Time{s.Stamp, s.Offset}] = true
	}
	return len(kept)
}

// The second run has no such stamps, as the other sensor shows.
func TestASensorThatRepeatsItselfIsResentWithTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		gap, resent sample.Span
		at          sample.Time
	}{
		"in a gap":             {sample.Span{From: 103 * second, To: 106 * second}, sample.Span{From: 94 * second, To: 95 * second}, 107 * second},
		"up to a gap's end":    {sample.Span{From: 103 * second, To: 106 * second}, sample.Span{From: 94 * second, To: 96 * second}, 107 * second},
		"all of a gap":         {sample.Span{From: 104 * second, To: 106 * second}, sample.Span{From: 94 * second, To: 96 * second}, 107 * second},
		"before the run":       {sample.Span{}, sample.Span{From: 88 * second, To: 90 * second}, 101 * second},
		"over the run's start": {sample.Span{}, sample.Span{From: 89 * second, To: 91 * second}, 101 * second},
	} {
		for _, cycle := range []uint64{1, 2, 3, 5, 20} {
			varying, cyclic := resentBesideASecondRun(cycle, c.gap, c.resent, c.at)
			dateTogether(period, varying, cyclic)
			if bad := misdated(varying); len(bad) > 0 {
				t.Errorf("%s: %d of the other's are misdated", name, len(bad))
			}
			if got, want := countKept(cyclic), countKept(varying); got != want {
				t.Errorf("%s, with a cycle of %d: %d samples are kept, want %d", name, cycle, got, want)
			}
		}
	}
}

// Only this sensor has a gap in its second run, where the other has new values.
func TestAResendOfValuesThatNeverRecurFillsNoGap(t *testing.T) {
	resent := sample.Span{From: 94 * second, To: 95 * second}
	whole, _ := resentBesideASecondRun(1, sample.Span{}, resent, 107*second)
	lacking, _ := resentBesideASecondRun(1, sample.Span{From: 104 * second, To: 105 * second}, resent, 107*second)
	if bad := misdated(dateTogether(period, whole, lacking)[1]); len(bad) > 0 {
		t.Errorf("%d are misdated, from %+v", len(bad), bad[0])
	}
}

// One sensor is noise of a few levels, which often matches by chance.
func TestASecondRunThatMatchesByChanceIsNoResend(t *testing.T) {
	for n := range *gateways {
		r := rand.New(rand.NewPCG(*firstSeed+n, 9))
		shows := story(after100(0, -40), always(0), sample.Span{})[:1800]
		other, levels := slices.Clone(shows), oneOf[uint64](r, 2, 3, 4, 5, 6)
		for i := range other {
			other[i].Says = r.Uint64N(levels)
		}
		if dateTogether(period, shows, other); countKept(other) != len(other) {
			t.Errorf("seed %d: with %d levels, %d of %d are kept", *firstSeed+n, levels, countKept(other), len(other))
		}
	}
}
