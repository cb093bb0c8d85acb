package stage

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// band gives the rms of the part of each sensor's signal that lies between two frequencies.
//
// Each sample is turned by the phase of the band's centre, which brings the band down to zero.
// That changes slowly, so samples are added up in bins, and a low-pass filter of finite length
// runs over those. Samples need not be evenly spaced.
type band struct {
	in, out *stream
	window  sample.Time
	spacing sample.Time // Of the bins.
	centre  float64     // Degrees a second.
	longest sample.Time // The longest gap between samples that can still show the whole band.
	taps    []float64   // For the bins inside a window, in order of time.

	bins   [][]bin       // By sensor: a ring that holds a window and a tick. Nil before its first sample.
	latest []sample.Time // By sensor: its last sample that counted.
	since  []sample.Time // By sensor: its first after a gap that was too long.
}

// bin has weighted sums: of the samples, and of ones in their place, from which their mean's part follows.
type bin struct{ values, ones turned }

// turned is a sum as it is, and turned by the phase.
type turned struct{ plain, cos, sin float64 }

func (s *turned) add(weight float64, o *turned) {
	s.plain, s.cos, s.sin = s.plain+float64(weight*o.plain), s.cos+float64(weight*o.cos), s.sin+float64(weight*o.sin)
}

// phaseCycle is a time in which any band's centre makes a whole number of turns.
const phaseCycle = 2000 * sample.Second

// binSpacing gives ten bins or more to a period of the band's width.
func binSpacing(s *plan.Step) sample.Time { return periodFor(10*(s.High-s.Low), plan.Tick) }

func newBand(s *plan.Step, in, out *stream) *band {
	sensors := len(in.keys)
	b := &band{
		in: in, out: out, window: s.Window, spacing: binSpacing(s), centre: float64(180 * (s.Low + s.High)),
		longest: sample.Time(float64(sample.Second) / 2 / s.High),
		bins:    make([][]bin, sensors), latest: filled(sensors, never), since: filled(sensors, sample.Forever),
	}
	for at := b.spacing; at < b.window; at += b.spacing {
		fromMiddle, tap := (at - b.window/2).Seconds(), 1.0
		if degrees := float64(float64(180*(s.High-s.Low)) * fromMiddle); degrees != 0 {
			sin, _ := sincos(degrees)
			tap = sin / float64(degrees*radiansPerDegree)
		}
		_, cos := sincos(float64(360*fromMiddle) / b.window.Seconds())
		b.taps = append(b.taps, float64(tap*(1+cos)))
	}
	in.sink = b
	return b
}

func (b *band) ringSize() int { return int((b.window+plan.Tick)/b.spacing) + 1 }

// place returns where the last bin at or before t is in a ring.
func (b *band) place(t sample.Time) int {
	return int((t - floorTo(t, sample.Time(b.ringSize())*b.spacing)) / b.spacing)
}

func (b *band) longestGap(column int) sample.Time { return min(b.longest, b.in.staleAfter(column)) }

func (b *band) add(t sample.Time, column int, values []float64, restated bool) {
	sin, cos := sincos(float64(b.centre * (t - floorTo(t, phaseCycle)).Seconds()))
	phase, at, late := turned{1, cos, sin}, b.place(t), float64(t-floorTo(t, b.spacing))/float64(b.spacing)
	for i, v := range values {
		if i += column; restated || !known(v) || b.in.openSince(i, t) > t {
			continue
		}
		if b.bins[i] == nil {
			b.bins[i] = make([]bin, b.ringSize())
		}
		if t-b.latest[i] > b.longestGap(i) {
			b.since[i] = t
		}
		b.latest[i] = t
		for side, weight := range [...]float64{1 - late, late} {
			into := &b.bins[i][(at+side)%len(b.bins[i])]
			into.values.add(float64(weight*v), &phase)
			into.ones.add(weight, &phase)
		}
	}
}

// calculate need not be told of idle ticks: the bins that those leave uncleared lie in a gap.
func (b *band) calculate(t sample.Time) {
	start, now := t-b.window, b.place(t)
	for i, ring := range b.bins {
		b.out.value[i] = unknown
		if ring == nil {
			continue
		}
		if b.since[i] <= start && t-b.latest[i] <= b.longestGap(i) && b.in.openSince(i, t) <= start {
			b.out.value[i] = b.level(ring, b.place(start))
		}
		for ahead := range int(plan.Tick / b.spacing) {
			ring[(now+1+ahead)%len(ring)] = bin{}
		}
	}
}

// level filters the bins that follow one.
func (b *band) level(ring []bin, at int) float64 {
	var values, ones turned
	for _, tap := range b.taps {
		if at++; at == len(ring) {
			at = 0
		}
		values.add(tap, &ring[at].values)
		ones.add(tap, &ring[at].ones)
	}
	mean := values.plain / ones.plain
	return float64(math.Sqrt2*length(values.sin-float64(mean*ones.sin), values.cos-float64(mean*ones.cos))) / math.Abs(ones.plain)
}
