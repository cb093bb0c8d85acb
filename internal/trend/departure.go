package trend

import (
	"math"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/departure"
)

// Unwind has a direction go the short way round from each good sample to the next.
func Unwind(points []sample.Point) {
	last := 0.0
	for i, p := range points {
		if p.IsGood() {
			last += Signed.Wrap(p.Value - last)
			points[i].Value = last
		}
	}
}

// DepartureOf is departure.Find for one sensor of a kind. It may change the points.
func DepartureOf(kind *catalog.Kind, points []sample.Point, window sample.Span, gaps sample.Spans) (departure.Departure, departure.Verdict) {
	scale := ScaleOf(kind)
	wraps := scale == Compass || scale == Signed
	if wraps {
		Unwind(points)
	}
	d, verdict := departure.Find(&departure.Stream{
		Points: points, Window: window, Gaps: gaps, IsHeld: kind.OnChange, IsCode: kind.HasEvents(), Scale: max(kind.Max, -kind.Min),
	})
	if wraps && d.High-d.Low >= 360 { // It had been all the way round.
		return departure.Departure{}, departure.Usual
	}
	if wraps && verdict == departure.Left {
		d.Furthest = furthestRound(&d, points, window)
	}
	d.Low, d.High, d.Furthest = scale.Wrap(d.Low), scale.Wrap(d.High), scale.Wrap(d.Furthest)
	return d, verdict
}

// furthestRound is a direction's value furthest from its earlier range by the short way, since it may have turned back towards that.
func furthestRound(d *departure.Departure, points []sample.Point, window sample.Span) float64 {
	distance := func(v float64) float64 { return math.Abs(Signed.Wrap(v - (d.Low+d.High)/2)) }
	furthest := d.Furthest
	for _, p := range points {
		if p.IsGood() && p.Time >= d.At && p.Time <= window.To && distance(p.Value) > distance(furthest) {
			furthest = p.Value
		}
	}
	return furthest
}
