package sample

import (
	"encoding/binary"
	"math"
	"sort"
)

// KindID names a row of the catalogue, such as "gearbox bearing temp". An id is
// never reused or renumbered.
type KindID uint16

// Group is all sensors of one kind on one turbine of a farm. It is the unit
// that is retained, captured and shipped.
type Group struct {
	_       struct{} `cbor:",toarray"`
	Turbine int
	Kind    KindID
}

// Quality is a sample's flags. Zero is a good sample.
type Quality uint8

// Quality flags.
const (
	// Bad is set by the source, and on a derived sample whose value is unknown.
	Bad Quality = 1 << iota
	// Uncertain is set by the source. Rules treat it as Bad.
	Uncertain
	// Restated repeats the last sample of a report-on-change sensor, to say that
	// it still holds. It keeps that sample's sequence number and source time; only
	// its farm time is new.
	Restated
	// Presumed is only among the times at which a sensor was heard, in runs of their own. It marks
	// a value that is restated though nothing shows that its gateway is alive.
	Presumed
)

// Run is a table of samples: Count rows, in rising time, of Sensors adjacent
// sensors of one kind that share times and sequence numbers. Its byte slices
// are little-endian, never change, and may be shared.
type Run struct {
	Kind    KindID
	First   int // The first sensor's index within the kind, from 0.
	Sensors int
	Count   int

	Incarnation uint32 // Changes when the source restarts its numbering.
	Seq         uint64 // Of row 0; each row adds one.

	Start, Step Time   // Row i is at Start + i*Step, unless Times is set.
	Times       []byte // Nil, or an int64 for each row.
	Offset      Time   // Farm time minus source time.

	Wide    bool   // Values are float64, not float32.
	Values  []byte // Row after row.
	Quality []byte // Nil when all are good, or laid out like Values, a byte each.
}

// Width is the size of one value in bytes.
func (r *Run) Width() int {
	if r.Wide {
		return 8
	}
	return 4
}

// Time returns a row's farm time.
func (r *Run) Time(row int) Time {
	if r.Times != nil {
		return Time(binary.LittleEndian.Uint64(r.Times[8*row:]))
	}
	return r.Start + Time(row)*r.Step
}

// End returns the last row's farm time.
func (r *Run) End() Time { return r.Time(r.Count - 1) }

// Value returns the value of sensor First+column in a row.
func (r *Run) Value(row, column int) float64 {
	i := row*r.Sensors + column
	if r.Wide {
		return math.Float64frombits(binary.LittleEndian.Uint64(r.Values[8*i:]))
	}
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(r.Values[4*i:])))
}

// QualityAt returns the flags of sensor First+column in a row.
func (r *Run) QualityAt(row, column int) Quality {
	if r.Quality == nil {
		return 0
	}
	return Quality(r.Quality[row*r.Sensors+column])
}

// RowsThrough counts the rows at or before t.
func (r *Run) RowsThrough(t Time) int {
	switch {
	case r.Count == 0 || t < r.Start:
		return 0
	case t >= r.End():
		return r.Count
	case r.Times == nil:
		return int((t-r.Start)/r.Step) + 1
	}
	return sort.Search(r.Count, func(row int) bool { return r.Time(row) > t })
}

// Rows returns rows lo up to but not including hi, without copying.
func (r *Run) Rows(lo, hi int) Run {
	out := *r
	out.Count, out.Seq = hi-lo, r.Seq+uint64(lo)
	if hi > lo {
		out.Start = r.Time(lo)
	}
	size := r.Sensors * r.Width()
	out.Values = r.Values[lo*size : hi*size]
	if r.Times != nil {
		out.Times = r.Times[8*lo : 8*hi]
	}
	if r.Quality != nil {
		out.Quality = r.Quality[lo*r.Sensors : hi*r.Sensors]
	}
	return out
}

// Clip returns the rows that lie in s, which may be none.
func (r *Run) Clip(s Span) Run {
	lo := r.RowsThrough(s.From)
	return r.Rows(lo, max(lo, r.RowsThrough(s.To)))
}

// Column copies one sensor out of the run, if the run has it.
func (r *Run) Column(sensor int) (Run, bool) {
	at, width := sensor-r.First, r.Width()
	if at < 0 || at >= r.Sensors {
		return Run{}, false
	}
	one := *r
	one.First, one.Sensors, one.Values, one.Quality = sensor, 1, make([]byte, 0, r.Count*width), nil
	for i := at; i < r.Count*r.Sensors; i += r.Sensors {
		one.Values = append(one.Values, r.Values[i*width:(i+1)*width]...)
		if r.Quality != nil {
			one.Quality = append(one.Quality, r.Quality[i])
		}
	}
	return one, true
}
