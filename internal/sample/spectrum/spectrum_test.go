package spectrum

import (
	"encoding/json"
	"math"
	"os"
	"slices"
	"testing"

	"gonum.org/v1/gonum/floats"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

const interval = sample.Second / 50

func pointsOf(n int, value func(i int) float64) (points []sample.Point) {
	for i := range n {
		points = append(points, sample.Point{Time: sample.Time(i) * interval, Value: value(i)})
	}
	return points
}

func sine(i int) float64 { return 3 * math.Sin(2*math.Pi*6.25*float64(i)/50) }

func TestItEqualsSciPys(t *testing.T) {
	var want struct {
		Values, Amplitudes []float64
		Step               float64
	}
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/scipy.json")), &want))
	got := must.Get(Of(pointsOf(len(want.Values), func(i int) float64 { return want.Values[i] })))
	if math.Abs(got.Step-want.Step) > 1e-12 || !floats.EqualApprox(got.Amplitudes, want.Amplitudes, 1e-10) {
		t.Errorf("got %v", got)
	}
}

func TestNothingIsFilledIn(t *testing.T) {
	points := pointsOf(2000, sine)
	points[100].Value, points[1700].Quality, points[1700].Value = math.NaN(), sample.Bad, 1e6
	got := must.Get(Of(slices.Delete(points, 400, 401)))
	peak := floats.MaxIdx(got.Amplitudes)
	if got.First != 401*interval || got.Last != 1699*interval || math.Abs(float64(peak)*got.Step-6.25) > 1e-6 || math.Abs(got.Amplitudes[peak]-3) > 1e-3 {
		t.Errorf("from %d to %d, it has %v at %v Hz", got.First, got.Last, got.Amplitudes[peak], float64(peak)*got.Step)
	}
}

func TestUnfitSamplesAreRefused(t *testing.T) {
	slowing := pointsOf(200, sine)
	for i := range 100 {
		slowing[100+i].Time += sample.Time(i) * interval / 2
	}
	for name, points := range map[string][]sample.Point{
		"none": nil, "few": pointsOf(15, sine), "many": pointsOf(most+1, sine), "two rates": slowing, "one time": make([]sample.Point, 20),
		"huge": pointsOf(100, func(i int) float64 { return 1e307 * sine(i) }),
	} {
		if _, err := Of(points); err == nil {
			t.Errorf("%s has a spectrum", name)
		}
	}
}
