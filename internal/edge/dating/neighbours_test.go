package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway's periodic samples stop. It reboots, which puts its clock right, and reports a switch.
func TestAChangeOnTimeDoesNotFollowAFastClockThatHasStopped(t *testing.T) {
	guide := Periodic(story(always(5), always(0), sample.Span{})[:1000], period, nil, Terms{})
	changes := []Sample{{Stamp: epoch + 55*second, Arrived: epoch + 50*second}, {Stamp: epoch + 101*second, Arrived: epoch + 101*second}}
	if Changes(changes, []Course{guide}, nil, Terms{}); !OnTime(changes[1].Offset, 0) {
		t.Errorf("it has the offset %v s", changes[1].Offset.Seconds())
	}
}

// In an outage from 50 to 130 s, a sensor pauses, and its clock then steps forward.
func TestABacklogThatComesNewestFirstFollowsNoLaterStep(t *testing.T) {
	var before, backlog, after []Sample
	for _, s := range story(after100(0, 12), always(0), sample.Span{From: 60 * second, To: 70 * second}) {
		switch taken := sample.Time(s.Says); {
		case taken <= 50*second:
			before = append(before, s)
		case taken <= 130*second:
			backlog = append(backlog, s)
		default:
			after = append(after, s)
		}
	}
	messages := slices.Collect(slices.Chunk(backlog, 100))
	for i, message := range slices.Backward(messages) {
		before = append(before, arriving(message, 130*second+sample.Time(len(messages)-i)*10*ms)...)
	}
	samples := slices.Concat(before, after)
	Periodic(samples, period, nil, Terms{})
	if i := slices.IndexFunc(samples, func(s Sample) bool { return !OnTime(s.farm()-epoch, sample.Time(s.Says)) }); i >= 0 {
		t.Errorf("it has %+v", samples[i])
	}
}

// Its clock may have been fast all along, behind a delay that has just ended.
func TestAChangeJustBeforeOneFromTheFutureIsMarked(t *testing.T) {
	changes := []Sample{{Stamp: epoch + 30*second, Arrived: epoch + 30*second}, {Stamp: epoch + 39*second, Arrived: epoch + 39700*ms}, {Stamp: epoch + 43*second, Arrived: epoch + 40*second}}
	if Changes(changes, nil, nil, Terms{}); changes[0].Unverified || !changes[1].Unverified {
		t.Errorf("it has %+v", changes)
	}
}

// A reboot leaves a clock 5 s fast. One sensor pauses after half a second of that, which seems on time in its flush.
func TestARunBesideOthersOfAFastClockIsMarked(t *testing.T) {
	samples := story(always(0), always(0), sample.Span{})[:300]
	for stamp := 41600 * ms; stamp < 42*second; stamp += period {
		samples = append(samples, Sample{Stamp: epoch + stamp, Arrived: epoch + 40*second, Says: uint64(stamp)})
	}
	for from, want := range map[sample.Time]bool{42100 * ms: true, 20 * second: false} {
		clock := records.Clock{Sensors: []records.SensorID{7}, At: epoch + from - 2*second, From: epoch + from, Offset: -5 * second}
		if Periodic(samples, period, nil, Terms{Clocks: []records.Clock{clock}}); samples[300].Unverified != want || samples[299].Unverified {
			t.Errorf("beside a clock from %v s, it has %+v", from.Seconds(), samples[299:])
		}
	}
}
