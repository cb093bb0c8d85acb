package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock steps back 3 s at 20 s. One sample of the first run comes late and alone, and the second run has had its stamp and value.
func TestALateTwinFillsTheHoleInItsOwnRun(t *testing.T) {
	const step, stamp = 100 * sample.Millisecond, epoch + 18*second
	for _, isMissing := range []bool{true, false} {
		var samples []Sample
		for at := epoch; at < epoch+40*second; at += step {
			s := Sample{Stamp: at, Arrived: at, Says: uint64(at)}
			if at >= epoch+20*second {
				s.Stamp -= 3 * second
			}
			if at != stamp || !isMissing {
				samples = append(samples, s)
			}
		}
		twin := Sample{Stamp: stamp, Arrived: epoch + 40*second, Says: uint64(stamp + 3*second)}
		samples = append(samples, twin)
		Periodic(samples, step, Fresh{twin.Arrived: instant(stamp), stamp + 3*second: instant(stamp)}, Terms{})
		if got := samples[len(samples)-1]; (got.Offset == 0) != isMissing {
			t.Errorf("the first run lacks it: %t, and it is dated %+v", isMissing, got)
		}
	}
}

// A message resends the second run's last samples, and goes on with one that has the first run's value.
func TestATwinThatFollowsAResendIsKept(t *testing.T) {
	all := story(after100(0, -10), always(0), sample.Span{})[:1500]
	all[1020].Says = all[920].Says
	samples := slices.Concat(all[:1020], arriving(all[1010:1021], 130*second+9*ms), arriving(all[1021:1300], 130*second+10*ms), all[1300:])
	both := sample.Span{From: epoch + 90*second, To: epoch + 100*second}
	Periodic(samples, period, Fresh{samples[1010].Arrived: both, samples[1020].Arrived: both}, Terms{})
	if got := samples[1030]; got.Offset == 0 {
		t.Errorf("got %+v", got)
	}
}

func TestARunThatCameOnTimeTwiceStaysBeforeAStepForward(t *testing.T) {
	samples := inFlushesOf5(story(after100(0, 30), always(0), sample.Span{From: 100 * second, To: 103 * second})[900:1500])
	Periodic(samples, period, nil, Terms{})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

// A clock steps back 5 s just before a flush. That has one sample of the second run, which happens to have its twin's value.
func TestATwinThatBeginsARunAloneIsKept(t *testing.T) {
	const back, first, flush = 5 * second, 20 * second, 2 * period
	var samples []Sample
	for end := flush; end < first; end += flush {
		samples = append(samples, sentAs(end-flush, end, 0, end)...)
	}
	own := len(samples)
	samples = slices.Concat(samples, sentAs(first-period, first, -back, first), sentAs(first-flush, first-period, 0, first))
	for end := first + flush; end <= first+3*flush; end += flush {
		samples = append(samples, sentAs(end-flush, end, -back, end)...)
	}
	samples[own].Says = uint64(first - back)
	if Periodic(samples, period, nil, Terms{}); distance(samples[own].Offset, back) > period/2 {
		t.Errorf("it is moved by %v s, and the next by %v s", samples[own].Offset.Seconds(), samples[own+2].Offset.Seconds())
	}
}
