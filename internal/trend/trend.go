// Package trend defines the ten-minute values of a sensor, and their arithmetic.
//
//	log --> edge/trending --> trend/store on each edge <==trend/share==> trend/store at headquarters --> web/trends
//
// It does no I/O and reads no clock.
package trend

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Step is the length of a period.
const Step = 10 * sample.Minute

// Period counts ten minutes since the Unix epoch. It is also a length of time.
type Period int32

// Lengths of time.
const (
	Hour Period = 6
	Day         = 24 * Hour
	// FarmKeeps is how far back a farm has its trends: the longest that a rule reads, and two days in which to judge that.
	FarmKeeps = 32 * Day
)

// PeriodOf returns the period that holds an instant. Earlier times than the epoch count as that.
func PeriodOf(t sample.Time) Period { return Period(max(0, t) / Step) }

// Start is a period's first instant, by which people name it.
func (p Period) Start() sample.Time { return sample.Time(p) * Step }

// End is the first instant after it.
func (p Period) End() sample.Time { return (p + 1).Start() }

// Span returns its instants.
func (p Period) Span() sample.Span { return sample.Span{From: p.Start() - 1, To: p.End() - 1} }

// Floor returns the first period of the step that holds it.
func (p Period) Floor(step Period) Period { return p - p%step }

// Scale says how a kind's values lie.
type Scale uint8

// The scales.
const (
	Line    Scale = iota
	Compass       // Directions from 0 to 360 degrees.
	Signed        // Directions from -180 to 180.
	Turns         // Directions that count their turns, as a nacelle's may. Their rows are stored as Signed, which every release reads.
)

// ScaleOf returns that of a kind.
func ScaleOf(k *catalog.Kind) Scale {
	switch {
	case k.Class != catalog.Direction:
		return Line
	case max(k.Max, -k.Min) >= 540:
		return Turns
	case k.Min < 0:
		return Signed
	}
	return Compass
}

// Wrap returns a value as the scale has it.
func (s Scale) Wrap(v float64) float64 {
	if s == Line || s == Turns {
		return v
	}
	if v = math.Mod(v, 360); v < 0 {
		v += 360
	}
	if s == Signed && v > 180 || v == 360 {
		v -= 360
	}
	return v
}

// Stat sums up one sensor's good samples of some time. It means nothing if Count is zero.
//
// A direction's Min and Max are the ends of an arc that holds them all, clockwise. So Min is the greater where that wraps.
// On Turns, they are the plain numbers.
type Stat struct {
	Mean, Min, Max, Deviation float32
	// Count is of samples or, for a sensor that reports on change, of the seconds in which its value was known.
	Count uint32
	// Imported says that some of it is from a file. Count is then only a weight, and all but Mean may be NaN.
	Imported bool
}

// Row is one period of one group.
type Row struct {
	Group  sample.Group
	Period Period
	// Version orders the rows of one group and period, of which the highest counts. Base is that of the row which its maker had.
	Version, Base uint64
	// Earlier has, highest first, the versions of the other rows that it takes account of.
	Earlier []uint64
	Scale   Scale
	Stats   []Stat // By sensor.
	// Events is an encoded events.Log, or nil. Its bytes never change.
	Events []byte
}

// Source gives one farm's rows of a kind, from one period up to but not including another. A row is good only during its visit.
type Source func(kind sample.KindID, from, to Period, visit func(*Row) error) error

// IsGood reports whether a sample counts.
func IsGood(v float64, q sample.Quality) bool {
	return q&(sample.Bad|sample.Uncertain) == 0 && math.Abs(v) <= math.MaxFloat64
}

// Stat returns a sensor's, which is empty if the row is nil or lacks it.
func (r *Row) Stat(sensor int) Stat {
	if r == nil || sensor >= len(r.Stats) {
		return Stat{}
	}
	return r.Stats[sensor]
}

// IsEmpty reports whether no sensor has a value.
func (r *Row) IsEmpty() bool {
	return !slices.ContainsFunc(r.Stats, func(s Stat) bool { return s.Count > 0 })
}

// SaysTheSame reports whether two rows have the same values and events.
func (r *Row) SaysTheSame(other *Row) bool {
	var a, b []byte
	for sensor := range max(len(r.Stats), len(other.Stats)) {
		if a, b = r.Stat(sensor).append(a[:0]), other.Stat(sensor).append(b[:0]); !slices.Equal(a, b) {
			return false
		}
	}
	return slices.Equal(r.Events, other.Events)
}
