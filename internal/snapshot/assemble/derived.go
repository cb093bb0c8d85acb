package assemble

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/sample"
)

// Derived is the outputs of a rule's steps for one alert. report.Pack encodes it.
type Derived struct {
	Streams []DerivedStream // By step.
	Missing []Missing
	// Value is what the samples give at the alert's time, if that is not the alert's value.
	Value *float64 `cbor:",omitempty"`
	// Trends has the causes of an alert on those, if they give its value.
	Trends []ontrends.Column `cbor:",omitempty"`
}

// DerivedStream is one key's outputs at one step, with what each was calculated from.
type DerivedStream struct {
	Stream
	Inputs []StreamID
	Count  int
	// Rows has, for each sample, the change in time and sequence number, the value and
	// the quality. Ranges has, for each, a count and then its ranges: the input's index,
	// and the changes since that input's range before. All but values are varints.
	Rows, Ranges []byte
}

// Range is the samples of one stream that a derived sample was calculated from.
type Range struct {
	Input       StreamID
	Incarnation uint32
	First, Last uint64 // Sequence numbers, both included.
}

var errStored = errors.New("a stored derived stream is malformed")

func (d *Derived) find(id StreamID) *DerivedStream {
	if d == nil {
		return nil
	}
	if i := slices.IndexFunc(d.Streams, func(s DerivedStream) bool { return s.StreamID == id }); i >= 0 {
		return &d.Streams[i]
	}
	return nil
}

// streamWriter fills a DerivedStream.
type streamWriter struct {
	DerivedStream
	last   sample.Point
	index  map[StreamID]int
	ranges []Range // The latest of each input.
}

func (w *streamWriter) add(p sample.Point, ranges []Range) {
	w.Count++
	w.Rows = binary.AppendVarint(w.Rows, int64(p.Time-w.last.Time))
	w.Rows = binary.AppendVarint(w.Rows, int64(p.Seq-w.last.Seq))
	w.Rows = binary.AppendVarint(w.Rows, int64(p.Quality))
	w.Rows = binary.LittleEndian.AppendUint64(w.Rows, math.Float64bits(p.Value))
	w.last = p

	w.Ranges = binary.AppendVarint(w.Ranges, int64(len(ranges)))
	for i, r := range ranges {
		if i >= len(w.Inputs) || w.Inputs[i] != r.Input { // Most samples have the same inputs in the same order.
			i = w.input(r.Input)
		}
		last := &w.ranges[i]
		for _, n := range [...]int64{int64(i), int64(r.Incarnation) - int64(last.Incarnation), int64(r.First - last.First), int64(r.Last - last.Last)} {
			w.Ranges = binary.AppendVarint(w.Ranges, n)
		}
		*last = r
	}
}

func (w *streamWriter) input(id StreamID) int {
	i, ok := w.index[id]
	if !ok {
		if w.index == nil {
			w.index = map[StreamID]int{}
		}
		i = len(w.Inputs)
		w.index[id], w.Inputs, w.ranges = i, append(w.Inputs, id), append(w.ranges, Range{})
	}
	return i
}

// fields reads what streamWriter wrote. After the bytes run out it gives zeros.
type fields struct {
	data  []byte
	short bool
}

func (f *fields) varint() int64 {
	v, n := binary.Varint(f.data)
	if n <= 0 {
		f.short = true
		return 0
	}
	f.data = f.data[n:]
	return v
}

func (f *fields) float() float64 {
	if len(f.data) < 8 {
		f.short = true
		return 0
	}
	bits := binary.LittleEndian.Uint64(f.data)
	f.data = f.data[8:]
	return math.Float64frombits(bits)
}

func (s *DerivedStream) points(dst []sample.Point) ([]sample.Point, error) {
	f := fields{data: s.Rows}
	var p sample.Point
	for range s.Count {
		p.Time += sample.Time(f.varint())
		p.Seq += uint64(f.varint())
		p.Quality = sample.Quality(f.varint())
		if p.Value = f.float(); f.short {
			return nil, errStored
		}
		dst = append(dst, p)
	}
	return dst, nil
}

// Consumed returns, for each sample of a derived stream, the ranges that it was
// calculated from. All of them are in the picture.
func (p *Picture) Consumed(id StreamID) ([][]Range, error) {
	s := p.derived.find(id)
	if s == nil {
		return nil, ErrNoStream
	}
	return s.consumed()
}

func (s *DerivedStream) consumed() ([][]Range, error) {
	f := fields{data: s.Ranges}
	latest := make([]Range, len(s.Inputs))
	var out [][]Range
	for range s.Count {
		var ranges []Range
		for range f.varint() {
			i := f.varint()
			if f.short || i < 0 || i >= int64(len(latest)) {
				return nil, errStored
			}
			r := &latest[i]
			r.Input = s.Inputs[i]
			r.Incarnation += uint32(f.varint())
			r.First += uint64(f.varint())
			r.Last += uint64(f.varint())
			ranges = append(ranges, *r)
		}
		if f.short {
			return nil, errStored
		}
		out = append(out, ranges)
	}
	return out, nil
}
