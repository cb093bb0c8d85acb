// Package spectrum finds the frequencies in a sensor's samples.
package spectrum

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/cmplx"
	"slices"

	"gonum.org/v1/gonum/dsp/fourier"
	"gonum.org/v1/gonum/dsp/window"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"github.com/windsnap/windsnap/internal/sample"
)

const fewest, most = 16, 1 << 17 // Samples.

var errTooFew = fmt.Errorf("it needs %d good samples in a row", fewest)

// Spectrum has the amplitude of a sine at each frequency from zero to half the rate, in the sensor's unit.
type Spectrum struct {
	First, Last sample.Time // The samples that it is of.
	Step        float64     // In hertz.
	Amplitudes  []float64
}

// Of takes the longest stretch of good samples with none missing. It fills in nothing.
// It removes their straight-line trend, applies a Hann window, and pads to a power of two.
func Of(points []sample.Point) (Spectrum, error) {
	if len(points) > most {
		return Spectrum{}, fmt.Errorf("it takes at most %d samples, so choose a shorter time", most)
	}
	if len(points) < fewest {
		return Spectrum{}, errTooFew
	}
	if points = longestStretch(points); len(points) < fewest {
		return Spectrum{}, errTooFew
	}
	n := len(points)
	s := Spectrum{First: points[0].Time, Last: points[n-1].Time}
	interval := (s.Last - s.First).Seconds() / float64(n-1)
	places, values := floats.Span(make([]float64, n), 0, float64(n-1)), make([]float64, 1<<bits.Len(uint(n-1)))
	for i, p := range points {
		if math.Abs((p.Time-s.First).Seconds()-places[i]*interval) >= interval {
			return Spectrum{}, errors.New("the samples are not evenly spaced")
		}
		values[i] = p.Value
	}
	start, slope := stat.LinearRegression(places, values[:n], nil, false)
	weights := window.NewValues(window.Hann, n)
	for i, weight := range weights {
		values[i] = weight * (values[i] - start - slope*places[i])
	}
	scale := 2 / floats.Sum(weights)
	for _, c := range fourier.NewFFT(len(values)).Coefficients(nil, values) {
		s.Amplitudes = append(s.Amplitudes, scale*cmplx.Abs(c))
	}
	if total := floats.Sum(s.Amplitudes); !(total < math.MaxFloat32) {
		return Spectrum{}, errors.New("the values are too large")
	}
	// These two have no mirror image among the negative frequencies.
	s.Amplitudes[0] /= 2
	s.Amplitudes[len(values)/2] /= 2
	s.Step = 1 / (interval * float64(len(values)))
	return s, nil
}

func longestStretch(points []sample.Point) (longest []sample.Point) {
	intervals := make([]sample.Time, len(points)-1)
	for i := range intervals {
		intervals[i] = points[i+1].Time - points[i].Time
	}
	slices.Sort(intervals)
	gap, from := intervals[len(intervals)/2]*7/4, 0
	for i, p := range points {
		if !p.IsGood() {
			from = i + 1
		} else if i > from && p.Time-points[i-1].Time > gap {
			from = i
		}
		if i+1-from > len(longest) {
			longest = points[from : i+1]
		}
	}
	return longest
}
