package sample

import (
	"math"
	"slices"
)

// Frame is good samples of one kind whose sensors have times of their own, and no sequence numbers. It has them in
// columns, sensor by sensor from the first, and stands for a run of each, whose header would be larger than its few samples.
//
// An encoded frame lies among encoded runs, and Runs expands it. It never leaves a farm's edges: Run.Parse refuses one.
type Frame struct {
	Kind    KindID
	Sensors int
	Count   int  // The samples of all sensors together.
	Offset  Time // Farm time minus source time.
	Wide    bool // Values are float64, not float32.

	Ends   []byte // A uint32 for each sensor: how many samples it and those before it have.
	Times  []byte // An int64 for each sample. A sensor's rise.
	Values []byte
}

// An encoded frame is this header, and then its columns:
//
//	kind u16, zero u16, sensors u16, flags u16, count u32, offset i64
const (
	frameHeader = 20
	flagFrame   = 1 << 15
)

// AppendFrame appends a frame's encoding to dst. Sensor i has the samples from ends[i-1] up to ends[i].
// Set wide if any value IsWide.
func AppendFrame(dst []byte, kind KindID, offset Time, ends []uint32, times []Time, values []float64, wide bool) []byte {
	flags, width := uint16(flagFrame), 4
	if wide {
		flags, width = flagFrame|flagWide, 8
	}
	dst = slices.Grow(dst, frameHeader+4*len(ends)+(8+width)*len(times))
	dst = le.AppendUint64(dst, uint64(kind)|uint64(len(ends))<<32|uint64(flags)<<48)
	dst = le.AppendUint32(dst, uint32(len(times)))
	dst = le.AppendUint64(dst, uint64(offset))
	for _, end := range ends {
		dst = le.AppendUint32(dst, end)
	}
	return AppendValues(AppendTimes(dst, times), values, wide)
}

// AppendTimes appends the encoding of some.
func AppendTimes(dst []byte, times []Time) []byte {
	for _, t := range times {
		dst = le.AppendUint64(dst, uint64(t))
	}
	return dst
}

// IsWide reports whether a float32 would lose some of a value's bits.
func IsWide(v float64) bool { return math.Float64bits(float64(float32(v))) != math.Float64bits(v) }

// AppendValues appends the encoding of some, as float64s if wide is set, and else as float32s.
func AppendValues(dst []byte, values []float64, wide bool) []byte {
	for _, v := range values {
		if wide {
			dst = le.AppendUint64(dst, math.Float64bits(v))
		} else {
			dst = le.AppendUint32(dst, math.Float32bits(float32(v)))
		}
	}
	return dst
}

// Parse points f at the frame with which some encoded runs begin, if they do, and returns its size. An edge must have written them.
func (f *Frame) Parse(data []byte) (size int, isFrame bool) {
	if len(data) < frameHeader || le.Uint16(data[6:])&flagFrame == 0 {
		return 0, false
	}
	f.Kind, f.Sensors, f.Wide = KindID(le.Uint16(data)), int(le.Uint16(data[4:])), le.Uint16(data[6:])&flagWide != 0
	f.Count, f.Offset = int(le.Uint32(data[8:])), Time(le.Uint64(data[12:]))
	times := frameHeader + 4*f.Sensors
	values := times + 8*f.Count
	size = values + 4*f.Count
	if f.Wide {
		size += 4 * f.Count
	}
	f.Ends, f.Times, f.Values = data[frameHeader:times], data[times:values], data[values:size]
	return size, true
}

// Cells returns the range of a sensor's samples in the columns.
func (f *Frame) Cells(sensor int) (lo, hi int) {
	if sensor > 0 {
		lo = int(le.Uint32(f.Ends[4*sensor-4:]))
	}
	return lo, int(le.Uint32(f.Ends[4*sensor:]))
}

// Time returns a sample's farm time.
func (f *Frame) Time(cell int) Time { return Time(le.Uint64(f.Times[8*cell:])) }

// runs points r at each sensor's samples in turn, and reports whether yield has taken them all.
func (f *Frame) runs(r *Run, yield func(*Run, []byte) bool) bool {
	for sensor := range f.Sensors {
		lo, hi := f.Cells(sensor)
		if lo == hi {
			continue
		}
		r.Kind, r.First, r.Sensors, r.Count, r.Incarnation, r.Seq = f.Kind, sensor, 1, hi-lo, Unnumbered, 0
		r.Start, r.Step, r.Offset, r.Wide, r.Times, r.Quality = f.Time(lo), 0, f.Offset, f.Wide, nil, nil
		if r.Count > 1 {
			r.Times = f.Times[8*lo : 8*hi : 8*hi]
		}
		width := r.Width()
		if r.Values = f.Values[width*lo : width*hi : width*hi]; !yield(r, nil) {
			return false
		}
	}
	return true
}

// WithoutFrames returns encoded runs with any frames among them expanded.
func WithoutFrames(data []byte) []byte {
	for _, encoded := range Runs(data) {
		if encoded == nil {
			return expanded(data)
		}
	}
	return data
}

func expanded(data []byte) (runs []byte) {
	for r := range Runs(data) {
		runs = r.Append(runs)
	}
	return runs
}
