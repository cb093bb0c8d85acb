package trend

import (
	"encoding/binary"
	"math"
)

const radiansPerDegree = math.Pi / 180

// Sum gathers one sensor's values. The zero Sum has none. Give all its methods the same scale.
type Sum struct {
	weight, min, max float64
	// On a line, a and b sum the distances from the first value and their squares, so a large value that
	// hardly moves keeps its deviation. For directions, they sum sines and cosines.
	first, a, b float64
	// Directions have their extremes twice: min and max on the Compass, and these as Signed.
	signedMin, signedMax     float32
	imported, lacksDeviation bool
}

// AddOnLine is Add for a sample on a Line. It is small enough to be inlined.
func (s *Sum) AddOnLine(v float64) {
	v = s.note(v, s.weight == 0)
	s.weight++
	s.a += v
	s.b += v * v
}

// AddRows is AddOnLine for the finite values of a table of little-endian float32s, with a sum for each of its first columns.
func AddRows(sums []Sum, values []byte, columns int) {
	const notFinite = 0x7f800000
	for column := range sums {
		s := &sums[column]
		weight, a, b := s.weight, s.a, s.b // In memory, each sample would wait for the last one's stores.
		for at := 4 * column; at+4 <= len(values); at += 4 * columns {
			if bits := binary.LittleEndian.Uint32(values[at : at+4]); bits&notFinite != notFinite {
				v := s.note(float64(math.Float32frombits(bits)), weight == 0)
				weight, a, b = weight+1, a+v, b+v*v
			}
		}
		s.weight, s.a, s.b = weight, a, b
	}
}

// note takes a value into the extremes, and returns its distance from the first.
func (s *Sum) note(v float64, isFirst bool) float64 {
	if isFirst {
		s.first, s.min, s.max = v, v, v
	}
	if v < s.min {
		s.min = v
	} else if v > s.max {
		s.max = v
	}
	return v - s.first
}

// Add takes a finite value, whose weight must be above zero.
func (s *Sum) Add(scale Scale, v, weight float64) { s.add(scale, v, v, v, 0, weight) }

// AddStat takes all that a Stat sums up.
func (s *Sum) AddStat(scale Scale, of Stat) {
	if of.Count > 0 {
		s.add(scale, float64(of.Mean), float64(of.Min), float64(of.Max), float64(of.Deviation), float64(of.Count))
		s.imported = s.imported || of.Imported
	}
}

// Merge takes all of another's samples.
func (s *Sum) Merge(scale Scale, other *Sum) {
	o := *other
	if o.weight == 0 {
		return
	} else if s.weight == 0 {
		*s = o
		return
	}
	if apart := o.first - s.first; scale == Line {
		o.a, o.b = o.a+o.weight*apart, o.b+apart*(2*o.a+o.weight*apart)
	}
	s.weight, s.a, s.b, s.min, s.max = s.weight+o.weight, s.a+o.a, s.b+o.b, min(s.min, o.min), max(s.max, o.max)
	s.signedMin, s.signedMax = min(s.signedMin, o.signedMin), max(s.signedMax, o.signedMax)
}

func (s *Sum) add(scale Scale, mean, low, high, deviation, weight float64) {
	if s.weight == 0 {
		*s = Sum{first: mean, min: math.Inf(1), max: math.Inf(-1), signedMin: 180, signedMax: -180}
	}
	s.weight += weight
	if scale == Line {
		s.min, s.max = min(s.min, low), max(s.max, high)
		s.a += weight * (mean - s.first)
		s.b += weight * ((mean-s.first)*(mean-s.first) + deviation*deviation)
		return
	}
	if scale == Turns {
		s.min, s.max = min(s.min, low, high), max(s.max, low, high)
	} else {
		s.addArc(low, high)
	}
	if math.IsNaN(deviation) {
		s.lacksDeviation, deviation = true, 0
	}
	sin, cos := math.Sincos(mean * radiansPerDegree)
	length := max(0, 1-deviation*deviation*(radiansPerDegree*radiansPerDegree/2))
	s.a += weight * length * sin
	s.b += weight * length * cos
}

// addArc widens both pairs of extremes. An arc that crosses the end of a scale fills all of that.
func (s *Sum) addArc(low, high float64) {
	from, to := Compass.Wrap(low), Compass.Wrap(high)
	if from > to || high-low >= 360 {
		from, to = 0, 360
	}
	s.min, s.max = min(s.min, from), max(s.max, to)
	from, to = Signed.Wrap(low), Signed.Wrap(high)
	if from > to || high-low >= 360 {
		from, to = -180, 180
	}
	s.signedMin, s.signedMax = min(s.signedMin, float32(from)), max(s.signedMax, float32(to))
}

// Stat returns what the values come to.
func (s *Sum) Stat(scale Scale) Stat {
	if s.weight == 0 {
		return Stat{}
	}
	out := Stat{Count: uint32(min(max(1, math.Round(s.weight)), math.MaxUint32)), Imported: s.imported}
	if scale == Line {
		shift := s.a / s.weight
		out.Mean, out.Min, out.Max = narrow(s.first+shift), narrow(s.min), narrow(s.max)
		out.Deviation = narrow(math.Sqrt(max(0, s.b/s.weight-shift*shift)))
		return out
	}
	out.Min, out.Max = s.arc(scale)
	if out.Min == out.Max {
		out.Mean = out.Min
		return out
	}
	// The rounding has 359 and 1 average to 0, and not to just under 360.
	mean := math.Round(math.Atan2(s.a, s.b)/radiansPerDegree*1e9) / 1e9
	if scale == Turns {
		mean = s.onItsTurn(mean)
	}
	out.Mean = float32(scale.Wrap(float64(float32(scale.Wrap(mean)))))
	out.Deviation = float32(math.Sqrt(max(0, 2*(1-math.Hypot(s.a, s.b)/s.weight))) / radiansPerDegree)
	if s.lacksDeviation {
		out.Deviation = float32(math.NaN())
	}
	return out
}

// onItsTurn returns the number for a direction that is nearest to the values.
func (s *Sum) onItsTurn(direction float64) float64 {
	near := (s.min + s.max) / 2
	if math.IsNaN(near) {
		near = s.first
	}
	return direction + 360*math.Round((near-direction)/360)
}

// arc returns the narrower pair of extremes.
func (s *Sum) arc(scale Scale) (low, high float32) {
	from, to := s.min, s.max
	if scale == Turns {
		return narrow(from), narrow(to)
	}
	if float64(s.signedMax-s.signedMin) < to-from-1e-3 {
		from, to = float64(s.signedMin), float64(s.signedMax)
	}
	switch {
	case to-from >= 360 && scale == Signed:
		return -180, 180
	case to-from >= 360:
		return 0, 360
	}
	return float32(scale.Wrap(from)), float32(scale.Wrap(to))
}

func narrow(v float64) float32 { return float32(max(-math.MaxFloat32, min(v, math.MaxFloat32))) }
