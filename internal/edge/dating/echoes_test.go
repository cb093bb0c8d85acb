package dating

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock steps back 5 s in an outage. Just before, its last message was resent 5 s late, and so with the lag that it has afterwards.
func TestAResendThatIsAsLateAsALaterStepKeepsItsTime(t *testing.T) {
	const back, last = 5 * second, 60 * second
	for _, ahead := range []sample.Time{back, 20 * second} {
		for _, step := range []sample.Time{period, second} {
			for _, away := range []sample.Time{8 * second, 55 * second} {
				t.Run(fmt.Sprint(ahead.Seconds(), step.Seconds(), away.Seconds()), func(t *testing.T) {
					var varying []Sample
					send := func(end, ahead, delay sample.Time) {
						for at := end - second + step; at <= end; at += step {
							varying = append(varying, Sample{Stamp: epoch + at + ahead, Arrived: epoch + end + 10*ms + delay, Says: uint64(at)})
						}
					}
					for end := second; end <= last; end += second {
						send(end, ahead, 0)
					}
					send(last, ahead, back)
					for end := last + away; end <= last+away+200*second; end += second {
						send(end, ahead-back, 0)
					}
					steady := slices.Clone(varying)
					for i := range steady {
						steady[i].Says = 0
					}
					resent := int(last / step)
					for _, samples := range dateTogether(step, varying, steady) {
						if again, first := samples[resent], samples[resent-int(second/step)]; again.Offset != first.Offset || again.Unverified != first.Unverified {
							t.Errorf("%+v is resent as %+v", first, again)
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
