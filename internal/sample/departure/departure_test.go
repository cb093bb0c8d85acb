package departure

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

var minute = sample.Span{To: sample.Minute}

func at(seconds float64) sample.Time { return sample.Time(seconds * float64(sample.Second)) }

func sampled(hz float64, value func(t float64) float64) *Stream {
	s := &Stream{Window: minute}
	for i := 1.0; i <= 60*hz; i++ {
		s.Points = append(s.Points, sample.Point{Time: at(i / hz), Value: value(i / hz)})
	}
	return s
}

func changes(isCode bool, timesAndValues ...float64) *Stream {
	s := &Stream{Window: minute, IsHeld: true, IsCode: isCode}
	for pair := range slices.Chunk(timesAndValues, 2) {
		s.Points = append(s.Points, sample.Point{Time: at(pair[0]), Value: pair[1]})
	}
	return s
}

func after(onset, t, value float64) float64 {
	if t < onset {
		return 0
	}
	return value
}

func TestWhenAStreamLeft(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	noise := func() float64 { return rng.NormFloat64() / 10 }
	gapped := sampled(10, func(t float64) float64 { return 60 + noise() + after(25, t, 9) })
	gapped.Points, gapped.Gaps = slices.Delete(gapped.Points, 199, 299), sample.Spans{{From: at(19.9), To: at(29.9)}}
	badSpike := sampled(10, func(float64) float64 { return 60 + noise() })
	badSpike.Points[300] = sample.Point{Time: badSpike.Points[300].Time, Value: -3276.8, Quality: sample.Bad}
	mostlyMissing := sampled(10, func(t float64) float64 { return t * t })
	mostlyMissing.Points, mostlyMissing.Gaps = mostlyMissing.Points[:50], sample.Spans{{From: at(5), To: sample.Minute}}
	for name, c := range map[string]struct {
		stream     *Stream
		want       Verdict
		inside, by float64
	}{
		"noise":               {sampled(100, func(float64) float64 { return noise() }), Usual, 0, 0},
		"a drift":             {sampled(10, func(t float64) float64 { return t + noise() }), Usual, 0, 0},
		"a slow swing":        {sampled(10, func(t float64) float64 { return math.Sin(t / 4) }), Usual, 0, 0},
		"a constant":          {sampled(10, func(float64) float64 { return 0 }), Usual, 0, 0},
		"a converter's step":  {sampled(10, func(t float64) float64 { return 45 + after(30, t, 0.1) }), Usual, 0, 0},
		"a bad sample":        {badSpike, Usual, 0, 0},
		"a known code":        {changes(true, -99, 1, 3, 2, 6, 1, 40, 2), Usual, 0, 0},
		"a step":              {sampled(10, func(t float64) float64 { return 60 + noise() + after(22, t, -8) }), Left, 21.9, 22},
		"a ramp":              {sampled(10, func(t float64) float64 { return 60 + noise() + after(22, t, 2*(t-22)) }), Left, 21.9, 22.5},
		"a step on a drift":   {sampled(10, func(t float64) float64 { return t*t/900 + after(30, t, 40) }), Left, 29.9, 30},
		"a brief dip":         {sampled(100, func(t float64) float64 { return 690 + noise() - after(30, t, 400) + after(30.1, t, 400) }), Left, 29.99, 30},
		"a step from nothing": {sampled(10, func(t float64) float64 { return after(30, t, 90) }), Left, 29.9, 30},
		"a step in a gap":     {gapped, Left, 19.9, 30},
		"a held value":        {changes(false, -99, 12, 17, 80), Left, 17, 17},
		"a new code":          {changes(true, -99, 1, 3, 2, 40, 62003), Left, 40, 40},
		"too slow":            {sampled(0.1, func(t float64) float64 { return after(35, t, 90) }), Unknown, 0, 0},
		"too little":          {mostlyMissing, Unknown, 0, 0},
		"nothing":             {&Stream{Window: minute}, Unknown, 0, 0},
	} {
		d, got := Find(c.stream)
		if got != c.want || got == Left && (d.Inside < at(c.inside)-sample.Millisecond || d.At > at(c.by)+sample.Millisecond) {
			t.Errorf("%s: %v, %+v; want %v from %g to %g s", name, got, d, c.want, c.inside, c.by)
		}
	}
}

// Whatever it picks, each figure is true of the samples.
func TestADeparturesFiguresAreThoseOfItsSamples(t *testing.T) {
	rng, found := rand.New(rand.NewPCG(2, 2)), 0
	for range 300 {
		walk, onset, size := 0.0, 60*rng.Float64(), 100*rng.NormFloat64()
		s := sampled(1+30*rng.Float64(), func(t float64) float64 { walk += rng.NormFloat64() / 5; return walk + after(onset, t, size) })
		s.IsHeld = rng.IntN(2) == 0
		d, verdict := Find(s)
		if verdict != Left {
			continue
		}
		found++
		var before, all []float64
		for _, p := range s.Points {
			if all = append(all, p.Value); p.Time < d.At {
				before = append(before, p.Value)
			}
		}
		first := all[len(before)]
		if slices.Min(before) != d.Low || slices.Max(before) != d.High || d.Low <= first && first <= d.High || d.Furthest != slices.Min(all) && d.Furthest != slices.Max(all) {
			t.Errorf("%+v, of samples from %g to %g, and then %g", d, slices.Min(before), slices.Max(before), first)
		}
	}
	if found < 100 {
		t.Errorf("only %d left their ranges", found)
	}
}

func TestALateSensorIsTiedWithOneOfItsKind(t *testing.T) {
	all := []Ranked[string]{{Departure: Departure{Inside: at(20), At: at(21)}, Doubt: at(5)}, {Departure: Departure{Inside: at(22), At: at(23)}}}
	if Rank(all, 0); all[1].Rank != 1 || !all[1].IsTied {
		t.Errorf("got %+v", all)
	}
}

func TestTiesGoBySamplesAndClocks(t *testing.T) {
	one := func(clock string, inside, by, doubt float64) Ranked[string] {
		return Ranked[string]{Departure: Departure{Inside: at(inside), At: at(by)}, Clock: clock, Doubt: at(doubt)}
	}
	all := []Ranked[string]{
		one("power", 20, 20.125, 0), one("pitch", 10.125, 10.25, 0), one("pitch", 10, 10.125, 0), // One clock orders its own.
		one("grid", 20.5, 20.625, 0), one("late", 31, 31, 2), one("state", 32, 32, 0), one("oil", 40, 41, 0),
	}
	var ranks []int
	for _, i := range Rank(all, at(0.5)) {
		if ranks = append(ranks, all[i].Rank); all[i].IsTied {
			ranks[len(ranks)-1] *= -1
		}
	}
	if want := []int{1, 2, -3, -3, -5, -5, 7}; !slices.Equal(ranks, want) {
		t.Errorf("ranks, with ties negative: %v, want %v", ranks, want)
	}
}
