package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// What a look takes as settled ends anywhere, and it sees only a little of that. Neither may change its answer.

// sentAs has the samples of some true times come together, from a clock that is ahead by so much.
func sentAs(from, to, ahead, arrived sample.Time) (message []Sample) {
	for t := from + period; t <= to; t += period {
		message = append(message, Sample{Stamp: epoch + t + ahead, Arrived: epoch + arrived, Says: uint64(t)})
	}
	return message
}

// Each flush comes newest first. The clock steps back to where one of an earlier flush's messages began.
func TestALookMayBeginWithinAFlush(t *testing.T) {
	const stepAt, back = 35 * second, 12500 * ms
	var samples []Sample
	for end := 5 * second; end <= 70*second; end += 5 * second {
		var ahead sample.Time
		if end > stepAt {
			ahead = -back
		}
		samples = slices.Concat(samples, sentAs(end-2500*ms, end, ahead, end+10*ms), sentAs(end-5*second, end-2500*ms, ahead, end+20*ms))
	}
	for _, since := range []sample.Time{15010 * ms, 20010 * ms, 25010 * ms, 25020 * ms, 30010 * ms, 35010 * ms} {
		dated := slices.Clone(samples)
		Periodic(dated, period, nil, Terms{Settled: epoch + since})
		if wrong := misdated(dated); len(wrong) > 0 {
			t.Errorf("from %v s on, %d samples are misdated", since.Seconds(), len(wrong))
		}
	}
}

// A gateway reboots in an outage, and its clock later steps forward. Its first samples after the reboot fit either offset.
func TestALookNeedNotSeeWhatWasLiveBeforeABacklog(t *testing.T) {
	before := slices.Concat(sentAs(0, second, 0, second), sentAs(second, 2*second, 0, 2*second))
	after := slices.Concat(sentAs(60*second, 90*second, 0, 113*second), sentAs(90*second, 113*second, 8*second, 113100*ms))
	for end := 114 * second; end <= 140*second; end += second {
		after = append(after, sentAs(end-second, end, 8*second, end)...)
	}
	for name, samples := range map[string][]Sample{"with": slices.Concat(before, after), "without": after} {
		Periodic(samples, period, nil, Terms{Settled: epoch + 100*second})
		if wrong := misdated(samples); len(wrong) > 0 {
			t.Errorf("%s those, %d samples are misdated", name, len(wrong))
		}
		if i := len(samples) - len(after); !samples[i].Unverified {
			t.Errorf("%s those, the backlog's first is not marked", name)
		}
	}
}
