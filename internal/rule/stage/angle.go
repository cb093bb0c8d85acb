package stage

import (
	"math"
	"slices"
)

// The trigonometry here stands in for package math's, whose last bit depends on the
// architecture. Every product is converted to float64, which forbids fusing it into a sum.

const radiansPerDegree = math.Pi / 180

// wrap returns the same direction, above -180 and up to 180 degrees.
func wrap(degrees float64) float64 {
	if math.Abs(degrees) >= 360 {
		degrees = math.Mod(degrees, 360)
	}
	switch {
	case degrees > 180:
		return degrees - 360
	case degrees <= -180:
		return degrees + 360
	}
	return degrees
}

// subtract returns a less b, the short way round if they are directions.
func subtract(a, b float64, wraps bool) float64 {
	if wraps {
		return wrap(a - b)
	}
	return a - b
}

// sincos sums the Taylor series within 45 degrees of the nearest axis.
func sincos(degrees float64) (sin, cos float64) {
	degrees = wrap(degrees)
	axis := math.Round(degrees / 90)
	x := float64((degrees - float64(axis*90)) * radiansPerDegree)
	xx := float64(x * x)
	sin, cos = 1, 1
	for n := 16.0; n > 0; n -= 2 {
		sin = 1 - float64(sin*xx)/(n*(n+1))
		cos = 1 - float64(cos*xx)/(n*(n-1))
	}
	sin = float64(sin * x)
	switch axis {
	case 0:
		return sin, cos
	case 1:
		return cos, -sin
	case -1:
		return -cos, sin
	}
	return -sin, -cos
}

// bearing returns the direction of a vector that is not zero, to a billionth of a
// degree, so that 359 and 1 average to 0 and not to just under 360.
func bearing(sin, cos float64, signed bool) float64 {
	// Halve the angle three times, which brings its tangent under 0.2.
	y, x := sin, math.Abs(cos)
	for range 3 {
		x += length(y, x)
	}
	tan := y / x
	square, sum := float64(tan*tan), 0.0
	for n := 21.0; n > 0; n -= 2 {
		sum = 1/n - float64(sum*square)
	}
	degrees := float64(float64(sum*tan) * (8 / radiansPerDegree))
	if cos < 0 {
		degrees = 180 - degrees
	}
	degrees = wrap(math.Round(degrees*1e9) / 1e9)
	switch {
	case degrees == 0:
		return 0 // Never -0.
	case degrees < 0 && !signed:
		return degrees + 360
	}
	return degrees
}

func length(y, x float64) float64 { return math.Sqrt(float64(y*y) + float64(x*x)) }

// unroll sorts directions along the shortest arc that holds them all, adding 360
// to those past the point where it wraps.
func unroll(directions []float64) {
	for i, d := range directions {
		directions[i] = wrap(d)
	}
	slices.Sort(directions)
	start, widest := 0, directions[0]+360-directions[len(directions)-1]
	for i := 1; i < len(directions); i++ {
		if gap := directions[i] - directions[i-1]; gap > widest {
			start, widest = i, gap
		}
	}
	for i := range start {
		directions[i] += 360
	}
	slices.Sort(directions)
}
