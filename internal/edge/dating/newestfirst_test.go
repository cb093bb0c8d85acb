package dating

import (
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A fast clock is put right just after a flush has begun. The first run's end comes last in that flush, next to the second's.
func TestTwoRunsThatEndInOneFlushAreNotCrossed(t *testing.T) {
	const stepAt, ahead = 45500 * ms, 5 * second
	var samples []Sample
	for end := 5 * second; end <= 80*second; end += 5 * second {
		cuts := []sample.Time{end, end - 2500*ms, end - 4500*ms, end - 5*second}
		for i := range 3 {
			by := ahead
			if cuts[i] > stepAt {
				by = 0
			}
			samples = append(samples, sentAs(cuts[i+1], cuts[i], by, end+sample.Time(10+i)*ms)...)
		}
	}
	Periodic(samples, period, nil, Terms{})
	if wrong := misdated(samples); len(wrong) > 0 {
		t.Errorf("%d samples are misdated, from %+v", len(wrong), wrong[0])
	}
}

// A clock that was an hour fast is put right in an outage. The backlog has the change from after that first.
func TestAChangeKeepsItsOffsetThoughAnOlderOneComesAfterIt(t *testing.T) {
	var periodic []Sample
	for end := second; end <= 20*second; end += second {
		periodic = append(periodic, sentAs(end-second, end, sample.Hour, end)...)
	}
	periodic = slices.Concat(periodic, sentAs(48*second, 97*second, 0, 97*second), sentAs(20*second, 48*second, sample.Hour, 97300*ms))
	for end := 98 * second; end <= 120*second; end += second {
		periodic = append(periodic, sentAs(end-second, end, 0, end)...)
	}
	changes := slices.Concat(
		sentAs(5*second, 5100*ms, sample.Hour, 5100*ms), sentAs(55*second, 55100*ms, 0, 97*second), sentAs(30*second, 30100*ms, sample.Hour, 97300*ms),
	)
	Changes(changes, []Course{Periodic(periodic, period, nil, Terms{})}, nil, Terms{})
	if wrong := misdated(changes); len(wrong) > 0 {
		t.Errorf("these are misdated: %+v", wrong)
	}
}

// A backlog's oldest message begins with a resend. Its first new sample happens to have the value of its twin from after a step back, which came before it.
func TestATwinJustAfterAResendIsNoPartOfIt(t *testing.T) {
	const back, twin = 5 * second, 29100 * ms
	var samples []Sample
	for end := second; end <= 29*second; end += second {
		samples = append(samples, sentAs(end-second, end, 0, end)...)
	}
	samples = slices.Concat(samples, sentAs(33*second, 70*second, -back, 70*second), sentAs(28*second, 33*second, 0, 70100*ms))
	for end := 71 * second; end <= 100*second; end += second {
		samples = append(samples, sentAs(end-second, end, -back, end)...)
	}
	own := slices.IndexFunc(samples, func(s Sample) bool { return s.Says == uint64(twin) })
	samples[own].Says = uint64(twin + back)
	if Periodic(samples, period, nil, Terms{}); samples[own].Offset != 0 {
		t.Errorf("it is moved by %v s, onto its twin", samples[own].Offset.Seconds())
	}
}

// As above, for one or two such samples, wherever the messages of either run are cut, and whichever is sent again.
func TestATwinStaysWithItsMessage(t *testing.T) {
	const back, twin = 5 * second, 29100 * ms
	for story := range 2 * 3 * 4 * 3 {
		twins := sample.Span{From: twin - period, To: twin + sample.Time(story%2)*period}
		// backlog sends some stamps newest first, and cuts them on neither side of the twins, on one, or on both.
		backlog := func(from, to, offset, came sample.Time, sides int) (samples []Sample) {
			cuts := [][]sample.Time{{to, from}, {to, twins.From, from}, {to, twins.To, from}, {to, twins.To, twins.From, from}}[sides]
			for i := range len(cuts) - 1 {
				samples = append(samples, sentAs(cuts[i+1]+offset, cuts[i]+offset, -offset, came+sample.Time(i)*10*ms)...)
			}
			return samples
		}
		var samples []Sample
		for end := second; end <= 29*second; end += second {
			samples = append(samples, sentAs(end-second, end, 0, end)...)
		}
		own := func(came sample.Time) []Sample { return backlog(28*second, 33*second, 0, came, story/2%3) }
		others := func(came sample.Time) []Sample { return backlog(28*second, 65*second, back, came, story/6%4) }
		samples = slices.Concat(samples, others(70*second), own(70100*ms), [][]Sample{nil, own(70300 * ms), others(70300 * ms)}[story/24])
		for end := 71 * second; end <= 100*second; end += second {
			samples = append(samples, sentAs(end-second, end, -back, end)...)
		}
		came := slices.Clone(samples)
		for i := range samples {
			if twins.Has(sample.Time(samples[i].Says)) {
				samples[i].Says += uint64(back)
			}
		}
		dateTogether(period, samples)
		got, want := map[saying]bool{}, map[saying]bool{}
		for i, s := range samples {
			got[saying{s.farm(), s.Says}], want[saying{epoch + sample.Time(came[i].Says), s.Says}] = true, true
		}
		if !maps.Equal(got, want) {
			t.Errorf("in story %d, some are misdated: %d different samples are left of %d", story, len(got), len(want))
		}
	}
}

// A clock that was 5 s fast is put right at 30 s, between two changes. Their stamps are of both runs, and the later comes first.
func TestAChangeGoesByTheRunThatCameWithIt(t *testing.T) {
	const ahead, firstCame, secondCame = 5 * second, 97300 * ms, 97 * second
	var periodic []Sample
	for end := second; end <= 20*second; end += second {
		periodic = append(periodic, sentAs(end-second, end, ahead, end)...)
	}
	periodic = slices.Concat(periodic, sentAs(30*second, 97*second, 0, secondCame), sentAs(20*second, 30*second, ahead, firstCame))
	for end := 98 * second; end <= 120*second; end += second {
		periodic = append(periodic, sentAs(end-second, end, 0, end)...)
	}
	changes := slices.Concat(
		sentAs(5*second, 5100*ms, ahead, 5100*ms), sentAs(31*second, 31100*ms, 0, secondCame), sentAs(29*second, 29100*ms, ahead, firstCame),
	)
	Changes(changes, []Course{Periodic(periodic, period, nil, Terms{})}, nil, Terms{})
	if wrong := misdated(changes); len(wrong) > 0 {
		t.Errorf("these are misdated: %+v", wrong)
	}
}
