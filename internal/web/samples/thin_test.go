package samples

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// ragged makes a minute of samples with gaps and values that are not numbers.
func ragged(r *rand.Rand) (points []sample.Point, gaps sample.Spans) {
	step := sample.Time(1+r.IntN(100)) * sample.Millisecond
	for t := step; t < sample.Minute; t += step {
		p := sample.Point{Time: t, Value: r.NormFloat64()}
		switch r.IntN(300) {
		case 0:
			gaps = gaps.Add(sample.Span{From: t - step, To: t + sample.Time(r.IntN(50))*step})
			t = gaps[len(gaps)-1].To
			continue
		case 1, 2, 3:
			p.Value = math.NaN()
		case 4:
			p.Value = math.Inf(-1)
		}
		points = append(points, p)
	}
	return points, gaps
}

func TestThinningKeepsEverySpikeAndBridgesNoGap(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		points, gaps := ragged(r)
		from := sample.Time(r.Int64N(int64(30 * sample.Second)))
		v := view{span: sample.Span{From: from, To: from + 1 + sample.Time(r.Int64N(int64(40*sample.Second)))}, buckets: 1 + r.IntN(400)}
		got, width := v.thin(points, gaps), v.span.Len().Seconds()/float64(v.buckets)+1e-6
		if len(got.Times) > 5*v.buckets+2 || !slices.IsSorted(got.Times) {
			t.Fatalf("seed %d: %d points for %d buckets, or out of order", seed, len(got.Times), v.buckets)
		}

		sent, count := map[float64]float64{}, 0
		var breaks []float64
		for _, p := range points {
			at, number := p.Time.Seconds(), !math.IsNaN(p.Value) && !math.IsInf(p.Value, 0)
			if sent[at] = p.Value; !number {
				breaks = append(breaks, at)
			}
			if !v.span.Has(p.Time) {
				continue
			}
			count++
			lo, _ := slices.BinarySearch(got.Times, at-width)
			hi, _ := slices.BinarySearch(got.Times, at+width)
			near := got.Values[lo:hi]
			if number && (!slices.ContainsFunc(near, func(x float64) bool { return x >= p.Value }) || !slices.ContainsFunc(near, func(x float64) bool { return x <= p.Value })) {
				t.Fatalf("seed %d: %g at %g s lies outside what is drawn near it", seed, p.Value, at)
			}
		}
		if got.Count != count {
			t.Fatalf("seed %d: counted %d samples of %d", seed, got.Count, count)
		}
		for _, gap := range gaps {
			breaks = append(breaks, (gap.From + gap.Len()/2).Seconds())
		}
		for i, at := range got.Times {
			if math.IsNaN(got.Values[i]) {
				continue
			}
			if value, ok := sent[at]; !ok || value != got.Values[i] {
				t.Fatalf("seed %d: %g at %g s is not a sample", seed, got.Values[i], at)
			}
			if i == 0 || math.IsNaN(got.Values[i-1]) || at-got.Times[i-1] <= width {
				continue
			}
			if slices.ContainsFunc(breaks, func(b float64) bool { return got.Times[i-1] < b && b < at }) {
				t.Fatalf("seed %d: a line from %g s to %g s crosses a gap", seed, got.Times[i-1], at)
			}
		}
	}
}

func TestThinningEndsAShortPulse(t *testing.T) {
	points := []sample.Point{{Time: 1}, {Time: 2, Value: 1, Quality: sample.Uncertain}, {Time: 3}}
	got := view{span: sample.Span{To: sample.Second}, buckets: 10}.thin(points, nil)
	if !slices.Equal(got.Values, []float64{0, 1, 0}) || len(got.Flagged) != 1 {
		t.Errorf("got %v, flagged at %v", got.Values, got.Flagged)
	}
}

func TestTheValueAtTheAlertDoesNotDependOnTheView(t *testing.T) {
	points := []sample.Point{{Time: 10, Value: 1}, {Time: 20, Value: 9}, {Time: 30, Value: 5}, {Time: 40, Value: 2}, {Time: 90, Value: 7}}
	gaps := sample.Spans{{From: 40, To: 89}}
	wants := map[sample.Time]string{5: "unknown", 30: "5", 39: "5", 40: "2", 41: "unknown", 89: "unknown", 90: "7"}
	for alert, want := range wants {
		for _, span := range []sample.Span{{To: 100}, {To: 12}, {From: 95, To: 100}} {
			got := view{origin: alert, span: span, buckets: 1}.thin(points, gaps).AtAlert
			if got.String() != want {
				t.Errorf("an alert at %d, seen over %v: got %s, want %s", alert, span, got, want)
			}
		}
	}
}

func TestAReportOnChangeValueCountsForAsLongAsItStands(t *testing.T) {
	const second = sample.Second
	v := view{origin: 105 * second, span: sample.Span{From: 100 * second, To: 110 * second}, buckets: 10}
	old := sample.Point{Time: 60 * second, Value: 150, Quality: sample.Restated}
	bad := old
	bad.Quality |= sample.Bad
	later := sample.Point{Time: 107500 * sample.Millisecond, Value: 20}
	for want, c := range map[string]struct {
		points []sample.Point
		gaps   sample.Spans
	}{
		"20 to 150, 150 at the alert, 0 flags, [150 20]":               {points: []sample.Point{old, later}},
		"150 to 150, 150 at the alert, 0 flags, [150]":                 {points: []sample.Point{old}},
		"20 to 20, unknown at the alert, 8 flags, [NaN 20]":            {points: []sample.Point{bad, later}},
		"20 to 20, unknown at the alert, 0 flags, [NaN 20]":            {[]sample.Point{old, later}, sample.Spans{{From: 99 * second, To: later.Time - 1}}},
		"unknown to unknown, unknown at the alert, 3 flags, [NaN NaN]": {[]sample.Point{bad}, sample.Spans{{From: 102500 * sample.Millisecond, To: v.span.To}}},
	} {
		s := v.thinHeld(c.points, c.gaps)
		if got := fmt.Sprintf("%s to %s, %s at the alert, %d flags, %v", s.Min, s.Max, s.AtAlert, len(s.Flagged), []float64(s.Values)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
