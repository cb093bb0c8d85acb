package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway reboots at 35 s, with its clock a minute back. When that shows 36 s, it connects again. Its birth
// repeats the last sample of the flush that comes with it, and the reboot has left room for that under the old offset.
func TestABirthInOneEntryWithItsTwinHasThatOnesTime(t *testing.T) {
	const step, back, reconnects = 100 * sample.Millisecond, sample.Minute, epoch + 96*second
	var samples []Sample
	for flush := epoch; flush < epoch+120*second; flush += second {
		if flush == reconnects {
			samples = append(samples, Sample{Stamp: flush - back, Arrived: flush, Says: uint64(flush)})
		}
		for at := flush - second + step; at <= flush; at += step {
			if at <= epoch+35*second {
				samples = append(samples, Sample{Stamp: at, Arrived: flush, Says: uint64(at)})
			} else if at > epoch+37*second {
				samples = append(samples, Sample{Stamp: at - back, Arrived: flush, Says: uint64(at)})
			}
		}
	}
	fresh := Fresh{}
	fresh.Add(samples)
	Periodic(samples, step, fresh, Terms{})
	for _, s := range samples {
		if s.farm() != sample.Time(s.Says) {
			t.Errorf("%+v is misdated", s)
		}
	}
}

// A gateway gets only its births through, for a while. Its backlog comes at last, after its clock has stepped back.
func TestABacklogThatLeadsUpToASettledBirthKeepsItsOffset(t *testing.T) {
	all := story(after100(0, -5), always(0), sample.Span{From: 50 * second, To: 58 * second})
	samples := slices.Concat(all[:500], all[515:516], all[560:1020], arriving(all[500:515], 110*second+500*ms), all[1020:])
	Periodic(samples, period, nil, Terms{Settled: epoch + 90*second})
	if bad := misdated(samples); len(bad) > 0 {
		t.Errorf("%d misdated, from %+v", len(bad), bad[0])
	}
}

// A clock steps back 10 s in an outage. A birth states the newest sample, whose stamp is just beyond the first run's end, and a backlog has it again.
func TestABirthIsOfTheRunThatHasItsSample(t *testing.T) {
	all := story(after100(0, -10), always(0), sample.Span{})[:1800]
	const stated = 1105
	birth := arriving(all[stated:stated+1], 110*second+610*ms)
	birth[0].IsBirth = true
	for name, first := range map[string][]Sample{
		"the backlog comes much later": nil,
		"some of it comes with that":   arriving(all[990:1000], 110*second+610*ms),
	} {
		samples := slices.Concat(all[:1000-len(first)], birth, first, arriving(all[1000:1200], 120*second+20*ms), all[1200:])
		if bad := misdated(dateTogether(period, samples)[0]); len(bad) > 0 {
			t.Errorf("%s: %d are misdated, from %+v", name, len(bad), bad[0])
		}
	}
}

// The clock steps back at 100 s, in an outage. The backlog's newest part comes first, and its stamps follow on from the first run's.
func TestASampleIsOfTheRunOfItsBirth(t *testing.T) {
	all := story(after100(0, -10), always(0), sample.Span{})[:1800]
	const stated = 1105
	birth := arriving(all[stated:stated+1], 110*second+610*ms)
	birth[0].IsBirth = true
	for _, from := range []int{1090, 1100, stated} {
		for _, at := range []sample.Time{111 * second, 114 * second} {
			samples := slices.Concat(all[:1000], birth, arriving(all[from:stated+1], at), arriving(all[1000:from], 115*second), all[1150:])
			var offsets []sample.Time
			for _, s := range dateTogether(period, samples)[0] {
				if s.saying() == birth[0].saying() {
					offsets = append(offsets, s.Offset)
				}
			}
			if len(offsets) != 2 || offsets[0] != offsets[1] {
				t.Errorf("from %d at %d: the birth and its sample have the offsets %v", from, at/second, offsets)
			}
		}
	}
}
