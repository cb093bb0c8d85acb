package sample

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
)

// HeaderSize is the size of an encoded run before its times, values and quality.
const HeaderSize = 48

const (
	flagWide = 1 << iota
	flagTimes
	flagQuality
)

var le = binary.LittleEndian

// ErrMalformed reports bytes that are not a run.
var ErrMalformed = errors.New("malformed run of samples")

// Append appends the run's encoding to dst. Encoded runs may be concatenated.
func (r *Run) Append(dst []byte) []byte {
	var flags uint16
	if r.Wide {
		flags |= flagWide
	}
	if r.Times != nil {
		flags |= flagTimes
	}
	if r.Quality != nil {
		flags |= flagQuality
	}
	dst = le.AppendUint16(dst, uint16(r.Kind))
	dst = le.AppendUint16(dst, uint16(r.First))
	dst = le.AppendUint16(dst, uint16(r.Sensors))
	dst = le.AppendUint16(dst, flags)
	dst = le.AppendUint32(dst, uint32(r.Count))
	dst = le.AppendUint32(dst, r.Incarnation)
	dst = le.AppendUint64(dst, r.Seq)
	dst = le.AppendUint64(dst, uint64(r.Start))
	dst = le.AppendUint64(dst, uint64(r.Step))
	dst = le.AppendUint64(dst, uint64(r.Offset))
	return append(append(append(dst, r.Times...), r.Values...), r.Quality...)
}

// Parse points r at the first run in data and returns that run's size. It checks
// the layout only, not that times rise or that the sensors exist.
func (r *Run) Parse(data []byte) (int, error) {
	if len(data) < HeaderSize {
		return 0, ErrMalformed
	}
	flags := le.Uint16(data[6:])
	r.Kind, r.First, r.Sensors = KindID(le.Uint16(data)), int(le.Uint16(data[2:])), int(le.Uint16(data[4:]))
	r.Count, r.Incarnation, r.Seq = int(le.Uint32(data[8:])), le.Uint32(data[12:]), le.Uint64(data[16:])
	r.Start, r.Step, r.Offset = Time(le.Uint64(data[24:])), Time(le.Uint64(data[32:])), Time(le.Uint64(data[40:]))
	r.Wide, r.Times, r.Quality = flags&flagWide != 0, nil, nil

	values := HeaderSize
	if flags&flagTimes != 0 {
		values += 8 * r.Count
	}
	quality := values + r.Count*r.Sensors*r.Width()
	end := quality
	if flags&flagQuality != 0 {
		end += r.Count * r.Sensors
	}
	if flags >= flagQuality<<1 || r.Count == 0 || r.Sensors == 0 || end > len(data) {
		return 0, ErrMalformed
	}
	if values > HeaderSize {
		r.Times = data[HeaderSize:values:values]
		r.Start = r.Time(0)
	}
	r.Values = data[values:quality:quality]
	if end > quality {
		r.Quality = data[quality:end:end]
	}
	return end, nil
}

// Runs ranges over encoded runs that were checked on their way in, giving each
// with its bytes. Those of a Frame have none. The Run is reused from one step to the next.
func Runs(data []byte) iter.Seq2[*Run, []byte] {
	return func(yield func(*Run, []byte) bool) {
		var r Run
		var f Frame
		for len(data) > 0 {
			if n, isFrame := f.Parse(data); isFrame {
				if data = data[n:]; !f.runs(&r, yield) {
					return
				}
				continue
			}
			n, err := r.Parse(data)
			if err != nil {
				panic(err)
			}
			if !yield(&r, data[:n]) {
				return
			}
			data = data[n:]
		}
	}
}

// ByKind is Runs for a caller that only sorts them. It allocates nothing.
func ByKind(data []byte) iter.Seq2[KindID, []byte] {
	return func(yield func(KindID, []byte) bool) {
		for rest := data; len(rest) > 0; {
			n := RunSize(rest)
			if !yield(KindID(le.Uint16(rest)), rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// RunSize returns that of the first of some encoded runs that were checked on their way in. It can't be a Frame.
func RunSize(data []byte) int {
	rows, time, values, quality := RowSizes(data)
	return HeaderSize + rows*(time+values+quality)
}

// RowSizes takes the start of such a run's header. It returns how many rows that has, and the size of each one's parts.
func RowSizes(header []byte) (rows, time, values, quality int) {
	flags, sensors := le.Uint16(header[6:]), int(le.Uint16(header[4:]))
	if flags >= flagQuality<<1 {
		panic(ErrMalformed)
	}
	if values = 4 * sensors; flags&flagWide != 0 {
		values *= 2
	}
	if flags&flagTimes != 0 {
		time = 8
	}
	if flags&flagQuality != 0 {
		quality = sensors
	}
	return int(le.Uint32(header[8:])), time, values, quality
}

// Builder concatenates runs, joining each to the one before where it continues it.
type Builder struct {
	data   []byte
	last   Run // Only its header fields are kept up to date.
	lastAt int
}

// Add appends a run, unless it has no rows.
func (b *Builder) Add(r *Run) {
	if r.Count == 0 {
		return
	}
	if step, ok := b.continuedBy(r); ok {
		b.last.Count, b.last.Step = b.last.Count+r.Count, step
		le.PutUint32(b.data[b.lastAt+8:], uint32(b.last.Count))
		le.PutUint64(b.data[b.lastAt+32:], uint64(step))
		b.data = append(b.data, r.Values...)
		return
	}
	b.last, b.lastAt = *r, len(b.data)
	b.data = r.Append(b.data)
}

// AddAll adds encoded runs that were checked on their way in. A Frame stays one.
func (b *Builder) AddAll(data []byte) {
	var r Run
	var f Frame
	for len(data) > 0 {
		if n, isFrame := f.Parse(data); isFrame {
			b.data, b.last.Count, data = append(b.data, data[:n]...), 0, data[n:]
			continue
		}
		n, err := r.Parse(data)
		if err != nil {
			panic(err)
		}
		b.Add(&r)
		data = data[n:]
	}
}

// AddWithin adds the rows of some encoded runs that lie in a span.
func (b *Builder) AddWithin(data []byte, span Span) {
	for whole := range Runs(data) {
		part := whole.Clip(span)
		b.Add(&part)
	}
}

// Grow makes room for so many more bytes.
func (b *Builder) Grow(bytes int) { b.data = slices.Grow(b.data, bytes) }

// Reset starts afresh in the same memory, unless little of that was used.
func (b *Builder) Reset() {
	const small = 4 << 10
	if cap(b.data) > small+8*len(b.data) {
		b.data = nil
	}
	*b = Builder{data: b.data[:0]}
}

func (b *Builder) continuedBy(r *Run) (step Time, ok bool) {
	if b.last.Count == 0 || !b.last.isNumberedOnBy(r) {
		return 0, false
	}
	return b.last.stepTo(r)
}

// isNumberedOnBy reports whether another run has the next good samples of the same sensors.
func (r *Run) isNumberedOnBy(next *Run) bool {
	return r.Quality == nil && next.Quality == nil && r.Kind == next.Kind && r.First == next.First && r.Sensors == next.Sensors &&
		r.Wide == next.Wide && r.Incarnation == next.Incarnation && r.Offset == next.Offset && r.Seq+uint64(r.Count) == next.Seq
}

// stepTo returns the step between all rows of two runs, if they have just one.
func (r *Run) stepTo(next *Run) (step Time, isEven bool) {
	if r.Times != nil || next.Times != nil {
		return 0, false
	}
	step = next.Start - r.End()
	return step, step > 0 && (r.Count == 1 || r.Step == step) && (next.Count == 1 || next.Step == step)
}

// Bytes returns the encoded runs.
func (b *Builder) Bytes() []byte { return b.data }

// Expect makes room for the runs to grow to a multiple of their size so far.
func (b *Builder) Expect(multiple float64) {
	const most = 16 << 20
	if size := len(b.data); size > HeaderSize {
		b.data = slices.Grow(b.data, int(min(float64(size-HeaderSize)*(multiple-1), most)))
	}
}
