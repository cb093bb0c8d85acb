package events

import (
	"encoding/binary"
	"math"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// An encoded log is the uvarint of its hold in milliseconds, and then each sensor's track: the uvarint of its length, and its stays.
// A stay begins with a uvarint of its sight, these flags and, zigzagged, a value that is a small whole number.
// Any other value follows as a little-endian float64. Then come the varint of its start, from the end of the stay before it in the log,
// and the uvarint of its length, unless it has that stay's times. One that is LeftOut ends with the uvarint of its changes.
const (
	sightMask    = 3
	hasSameTimes = 4
	isWide       = 8
	valueShift   = 4
)

// Append appends the log's encoding to dst.
func (l *Log) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64((l.Hold+sample.Millisecond-1)/sample.Millisecond))
	var last Stay
	for _, t := range l.Tracks {
		dst = binary.AppendUvarint(dst, uint64(len(t)))
		for _, s := range t {
			dst, last = s.append(dst, &last), s
		}
	}
	return dst
}

func (s *Stay) append(dst []byte, last *Stay) []byte {
	head := uint64(s.Sight)
	if s.From == last.From && s.To == last.To {
		head |= hasSameTimes
	}
	if math.Abs(s.Value) < 1<<53 && s.Value == math.Trunc(s.Value) {
		whole := int64(s.Value)
		dst = binary.AppendUvarint(dst, head|uint64(whole<<1^whole>>63)<<valueShift)
	} else {
		dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, head|isWide), math.Float64bits(s.Value))
	}
	if head&hasSameTimes == 0 {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(s.From-last.To)), uint64(s.To-s.From))
	}
	if s.Sight == LeftOut {
		dst = binary.AppendUvarint(dst, uint64(s.Changes))
	}
	return dst
}

// decoder gives zeros once it has failed.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.failed = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// stay turns one into the next.
func (d *decoder) stay(s *Stay) {
	head := d.uvarint()
	s.Sight, s.Value, s.Changes = Sight(head&sightMask), float64(unzigzag(head>>valueShift)), 0
	if head&isWide != 0 {
		if d.failed = len(d.rest) < 8; d.failed {
			return
		}
		s.Value, d.rest = math.Float64frombits(binary.LittleEndian.Uint64(d.rest)), d.rest[8:]
	}
	if head&hasSameTimes == 0 {
		s.From = s.To + sample.Time(unzigzag(d.uvarint()))
		s.To = s.From + sample.Time(d.uvarint())
	}
	if s.Sight == LeftOut {
		s.Changes = uint32(d.uvarint())
	}
}

// Decode fills the log, and reuses its memory. It ends at a stay that is cut short or out of order.
func (l *Log) Decode(data []byte) {
	d, spare := decoder{rest: data}, l.Tracks[:cap(l.Tracks)]
	*l = Log{Hold: sample.Time(d.uvarint()) * sample.Millisecond, Tracks: l.Tracks[:0]}
	var s Stay
	for sensor := 0; len(d.rest) > 0 && !d.failed && sensor < catalog.MaxCount; sensor++ {
		var t Track
		if sensor < len(spare) {
			t = spare[sensor][:0]
		}
		for n := d.uvarint(); n > 0 && !d.failed; n-- {
			d.stay(&s)
			if d.failed = d.failed || s.To < s.From || len(t) > 0 && s.From < t[len(t)-1].To; !d.failed {
				t = append(t, s)
			}
		}
		l.Tracks = append(l.Tracks, t)
	}
}

// Fill is Log.Fill for encoded ones, of which either may be nil.
func Fill(own, other []byte, yields func(sensor int) bool) []byte {
	if other == nil {
		return own
	}
	var a, b Log
	a.Decode(own)
	b.Decode(other)
	a.Fill(&b, yields)
	return a.Append(nil)
}
