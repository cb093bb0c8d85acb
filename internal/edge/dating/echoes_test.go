package dating

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// resentBeforeAStep has a fast clock step back 5 s in an outage. Just before, its last message is resent 5 s late, and so with the lag that it has afterwards.
// It returns the places of a resend and its original.
func resentBeforeAStep(ahead, step, away sample.Time) (samples []Sample, again, first int) {
	const back, last = 5 * second, 60 * second
	send := func(end, ahead, delay sample.Time) {
		for at := end - second + step; at <= end; at += step {
			samples = append(samples, Sample{Stamp: epoch + at + ahead, Arrived: epoch + end + 10*ms + delay, Says: uint64(at)})
		}
	}
	for end := second; end <= last; end += second {
		send(end, ahead, 0)
	}
	send(last, ahead, back)
	for end := last + away; end <= last+away+200*second; end += second {
		send(end, ahead-back, 0)
	}
	return samples, int(last / step), int((last - second) / step)
}

func withOneValue(samples []Sample) []Sample {
	samples = slices.Clone(samples)
	for i := range samples {
		samples[i].Says = 0
	}
	return samples
}

func TestAResendThatIsAsLateAsALaterStepKeepsItsTime(t *testing.T) {
	for _, ahead := range []sample.Time{5 * second, 20 * second} {
		for _, step := range []sample.Time{period, second} {
			for _, away := range []sample.Time{8 * second, 55 * second} {
				t.Run(fmt.Sprint(ahead.Seconds(), step.Seconds(), away.Seconds()), func(t *testing.T) {
					varying, again, first := resentBeforeAStep(ahead, step, away)
					for _, samples := range dateTogether(step, varying, withOneValue(varying)) {
						if a, b := samples[again], samples[first]; a.Offset != b.Offset || a.Unverified != b.Unverified {
							t.Errorf("%+v is resent as %+v", b, a)
						}
					}
				})
			}
		}
	}
}

// Its values go by its clock, so the second run repeats all of the first. That it goes on at one lag shows it.
func TestACounterThatWrapsWithAStepBackKeepsItsSecondRun(t *testing.T) {
	samples := story(after100(20, 0), always(0), sample.Span{})
	for i := range samples {
		samples[i].Says = uint64(samples[i].Stamp / period % 50)
	}
	for i, s := range dateTogether(period, samples)[0] {
		if taken := epoch + sample.Time(i+1)*period; distance(s.farm(), taken) > Tolerance {
			t.Fatalf("%+v was taken at %v", s, taken)
		}
	}
}

// dateTogether dates the sensors of one gateway.
func dateTogether(step sample.Time, sensors ...[]Sample) [][]Sample {
	fresh, terms := Fresh{}, Terms{Echoes: Echoes{}}
	for _, samples := range sensors {
		fresh.Add(samples)
		terms.Echoes.Add(samples, step)
	}
	for _, samples := range sensors {
		Periodic(samples, step, fresh, terms)
	}
	return sensors
}
