package dating

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A twin rounds its times to seconds, and one of its connections lags by 4 s. Their messages come in turns.
func TestRoundedStampsAreASecondApart(t *testing.T) {
	var samples []Sample
	for at := epoch; at < epoch+60*second; at += second {
		for _, stamp := range []sample.Time{at, at - 4*second} {
			for n := range uint64(10) {
				samples = append(samples, Sample{Stamp: stamp, Arrived: at + second, Says: uint64(stamp) + n})
			}
		}
	}
	if step := Periodic(samples, 100*ms, nil, Terms{}).step; step != second {
		t.Errorf("a sample that is %v s ahead would follow on", step.Seconds())
	}
}

// A gateway connects three times, and each birth goes ahead of the samples that lead up to it.
func TestBirthsAheadOfRoundedStampsMarkNothing(t *testing.T) {
	var samples []Sample
	send := func(arrived sample.Time, from, through int) { // In tenths of a second.
		for n := from; n <= through; n++ {
			samples = append(samples, Sample{Stamp: epoch + sample.Time(n/10)*second, Arrived: epoch + arrived*ms, Says: uint64(n)})
		}
	}
	for n := 4; n < 544; n += 10 {
		send(sample.Time(n+10)*100, n, n+9)
	}
	for _, m := range [][3]int{
		{57_900, 544, 553}, {59_600, 569, 569}, {59_700, 554, 557}, {59_710, 558, 569}, {60_090, 570, 581}, {60_100, 582, 592}, {60_110, 593, 598},
		{61_080, 604, 604}, {61_090, 599, 604}, {62_080, 620, 620}, {62_090, 605, 616}, {62_100, 617, 620},
	} {
		send(sample.Time(m[0]), m[1], m[2])
	}
	for n := 621; n < 660; n += 10 {
		send(sample.Time(n+10)*100, n, n+9)
	}
	Periodic(samples, 100*ms, nil, Terms{})
	for _, s := range samples {
		if s.Unverified || s.Offset != 0 {
			t.Fatalf("sample %d has the offset %v, and is unverified: %v", s.Says, s.Offset, s.Unverified)
		}
	}
}

// A twin's clock steps back 12 s. With ten values to a stamp, some of the second run's equal the first's by chance.
func TestARoundedSampleThatEqualsOneOfTheFirstRunStaysWithItsMessage(t *testing.T) {
	var samples []Sample
	var want []sample.Time
	for at := range sample.Time(90) {
		for leg := range sample.Time(2) {
			for n := at*10 + 1; n <= at*10+10; n++ {
				s, offset := Sample{Stamp: epoch + n/10*second, Arrived: epoch + (at+1)*second + leg*ms, Says: uint64(n)}, sample.Time(0)
				if at >= 50 {
					s.Stamp, offset = s.Stamp-12*second, 12*second
				}
				if slices.Contains([]sample.Time{531, 554, 555, 580}, n) {
					s.Says -= 120
				}
				samples, want = append(samples, s), append(want, offset)
			}
		}
	}
	Periodic(samples, 100*ms, nil, Terms{})
	for i, s := range samples {
		if s.Offset != want[i] {
			t.Errorf("sample %d has the offset %v s, want %v s", i, s.Offset.Seconds(), want[i].Seconds())
		}
	}
}

// A twin's clock steps back an hour at 29.5 s, so both runs have that second. It sends every 5 s.
func TestAStepBackWithinARoundedSecondShowsByTheNextFlush(t *testing.T) {
	var samples []Sample
	w := Watch{Period: 100 * ms}
	send := func(at, first, last, back sample.Time) { // In tenths of a second.
		stamp := func(n sample.Time) sample.Time { return epoch + n/10*second - back }
		for range 2 {
			for n := first; n <= last; n++ {
				samples = append(samples, Sample{Stamp: stamp(n), Arrived: at, Says: uint64(n)})
				w.Continues(stamp(max(first, n-1)), stamp(n))
			}
			w.Add(Sent{First: stamp(first), Last: stamp(last), Arrived: at, Says: uint64(last)}, at)
		}
	}
	var look bool
	for n := sample.Time(50); n <= 350; n += 50 {
		at := epoch + n*100*ms + 38*ms
		switch {
		case n < 300:
			send(at, n-49, n, 0)
		case n == 300:
			send(at, 295, n, sample.Hour)
			send(at, n-49, 294, 0)
		default:
			send(at, n-49, n, sample.Hour)
		}
		_, look = w.Check(nil, at)
	}
	if !look {
		t.Error("the watch asks for no look")
	}
	Periodic(samples, 100*ms, nil, Terms{})
	for _, s := range samples {
		if !OnTime(s.farm(), epoch+sample.Time(s.Says)*100*ms) {
			t.Fatalf("sample %d has the offset %v s", s.Says, s.Offset.Seconds())
		}
	}
}

// The clock steps back 12 s. The second run's first sample of some second has the first run's value, and one leg sends it alone.
func TestALoneRoundedSampleOfASecondRunGoesWithItsCopy(t *testing.T) {
	var samples []Sample
	var want []sample.Time
	send := func(at, from, to sample.Time) { // In tenths of a second.
		for n := from; n <= to; n++ {
			s, offset := Sample{Stamp: epoch + n/10*second, Arrived: epoch + at, Says: uint64(n)}, sample.Time(0)
			if n >= 616 {
				s.Stamp, offset = s.Stamp-12*second, 12*second
			}
			if n == 620 {
				s.Says -= 120
			}
			samples, want = append(samples, s), append(want, offset)
		}
	}
	for n := sample.Time(10); n < 900; n += 10 {
		at := n * 100 * ms
		send(at+78*ms, n-9, n-1)
		send(at+88*ms, n, n)
		send(at+178*ms, n-8, n+1)
	}
	Periodic(samples, 100*ms, nil, Terms{})
	for i, s := range samples {
		if !agree(s.Offset, want[i]) {
			t.Errorf("sample %d has the offset %v s, want %v s", s.Says, s.Offset.Seconds(), want[i].Seconds())
		}
	}
}
