package api

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// Stream names one sensor's samples, or one key's outputs at a step of a rule. As
// text, it is "farm3.turbine41.kind7.sensor2" or "step1.farm3.turbine41".
type Stream struct {
	Step int // Zero for a sensor; otherwise from 1.
	Farm int
	Key
}

type streamField struct {
	name  string
	value *int
}

func (s *Stream) fields() [6]streamField {
	return [...]streamField{{"step", &s.Step}, {"farm", &s.Farm}, {"feeder", &s.Feeder}, {"turbine", &s.Turbine}, {"kind", &s.Kind}, {"sensor", &s.Sensor}}
}

func (s Stream) append(dst []byte) []byte {
	start := len(dst)
	for _, f := range s.fields() {
		if *f.value != 0 || f.value == &s.Kind && s.Sensor != 0 {
			if len(dst) > start {
				dst = append(dst, '.')
			}
			dst = strconv.AppendInt(append(dst, f.name...), int64(*f.value), 10)
		}
	}
	return dst
}

func (s Stream) String() string { return string(s.append(nil)) }

// MarshalText writes the stream's name.
func (s Stream) MarshalText() ([]byte, error) { return s.append(nil), nil }

// UnmarshalText reads exactly what MarshalText writes.
func (s *Stream) UnmarshalText(text []byte) error {
	*s = Stream{}
	for part := range strings.SplitSeq(string(text), ".") {
		for _, f := range s.fields() {
			if digits, ok := strings.CutPrefix(part, f.name); ok {
				*f.value, _ = strconv.Atoi(digits) // Anything but a number fails below.
			}
		}
	}
	if s.Farm == 0 || s.String() != string(text) {
		return fmt.Errorf("%q is not a stream's name, such as farm3.turbine41.kind7.sensor2", text)
	}
	return nil
}

// The flags of Sample.Quality. Zero is a good sample.
const (
	Bad       = uint8(sample.Bad) // Also set on a derived sample whose value is unknown.
	Uncertain = uint8(sample.Uncertain)
	// Restated marks a report-on-change sensor's last value from before the window.
	Restated = uint8(sample.Restated)
)

// Sample is one value of one stream.
type Sample struct {
	Stream      Stream `json:"stream"`
	Incarnation uint32 `json:"incarnation"`
	Seq         uint64 `json:"seq,string"`
	Time        Time   `json:"time"`             // Farm time: Source plus Offset.
	Source      int64  `json:"source_ns,string"` // As the source sent it.
	Offset      int64  `json:"offset_ns,string"` // Zero unless the source's clock was plainly wrong.
	Value       Float  `json:"value"`
	Bits        Bits   `json:"bits"`
	Quality     uint8  `json:"quality"`
	// Consumed lists what a derived sample was calculated from.
	Consumed []Range `json:"consumed,omitempty"`
}

// Range is consecutive samples of one stream.
type Range struct {
	Stream      Stream `json:"stream"`
	Incarnation uint32 `json:"incarnation"`
	First       uint64 `json:"first,string"`
	Last        uint64 `json:"last,string"`
}

// AppendJSON appends what encoding/json would write, several times faster.
func (s *Sample) AppendJSON(b []byte) []byte {
	return s.appendReading(s.appendPosition(s.appendStream(b)))
}

func (s *Sample) appendStream(b []byte) []byte { return s.Stream.append(append(b, `{"stream":"`...)) }

// appendPosition writes what the samples of a run's row have in common.
func (s *Sample) appendPosition(b []byte) []byte {
	b = strconv.AppendUint(append(b, `","incarnation":`...), uint64(s.Incarnation), 10)
	b = strconv.AppendUint(append(b, `,"seq":"`...), s.Seq, 10)
	b = s.Time.append(append(b, `","time":"`...))
	b = strconv.AppendInt(append(b, `","source_ns":"`...), s.Source, 10)
	return strconv.AppendInt(append(b, `","offset_ns":"`...), s.Offset, 10)
}

func (s *Sample) appendReading(b []byte) []byte {
	b = s.Value.AppendJSON(append(b, `","value":`...))
	b = s.Bits.append(append(b, `,"bits":"`...))
	b = strconv.AppendUint(append(b, `","quality":`...), uint64(s.Quality), 10)
	opening := `,"consumed":[`
	for _, r := range s.Consumed {
		b = r.Stream.append(append(append(b, opening...), `{"stream":"`...))
		b = strconv.AppendUint(append(b, `","incarnation":`...), uint64(r.Incarnation), 10)
		b = strconv.AppendUint(append(b, `,"first":"`...), r.First, 10)
		b = strconv.AppendUint(append(b, `","last":"`...), r.Last, 10)
		b, opening = append(b, `"}`...), ","
	}
	if len(s.Consumed) > 0 {
		b = append(b, ']')
	}
	return append(b, '}')
}

// Bits is a value exactly as it was sent, which tells one NaN from another. As
// text, it is the 8 hexadecimal digits of a float32 or the 16 of a float64.
type Bits struct {
	Value uint64
	Wide  bool // A float64.
}

// Float returns the value.
func (b Bits) Float() Float {
	if b.Wide {
		return Float(math.Float64frombits(b.Value))
	}
	return Float(math.Float32frombits(uint32(b.Value)))
}

func (b Bits) append(dst []byte) []byte {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], b.Value)
	if b.Wide {
		return hex.AppendEncode(dst, raw[:])
	}
	return hex.AppendEncode(dst, raw[4:])
}

// MarshalText writes the digits.
func (b Bits) MarshalText() ([]byte, error) { return b.append(nil), nil }

// UnmarshalText reads the digits.
func (b *Bits) UnmarshalText(text []byte) (err error) {
	b.Wide = len(text) > 8
	b.Value, err = strconv.ParseUint(string(text), 16, 64)
	return err
}

// Run is a table of raw samples: Count rows of Sensors adjacent sensors of one
// kind. Its First counts sensors from 0, and its times are farm time.
type Run = sample.Run

// Samples ranges over a run, sensor by sensor. The Sample is reused.
func Samples(farm, turbine int, r *Run) iter.Seq[*Sample] {
	return func(yield func(*Sample) bool) {
		s := Sample{Incarnation: r.Incarnation, Offset: int64(r.Offset), Bits: Bits{Wide: r.Wide}}
		for column := range r.Sensors {
			s.Stream = Stream{Farm: farm, Key: Key{Turbine: turbine, Kind: int(r.Kind), Sensor: r.First + column + 1}}
			for row := range r.Count {
				if i := row*r.Sensors + column; r.Wide {
					s.Bits.Value = binary.LittleEndian.Uint64(r.Values[8*i:])
				} else {
					s.Bits.Value = uint64(binary.LittleEndian.Uint32(r.Values[4*i:]))
				}
				s.Seq, s.Time, s.Quality = r.Seq+uint64(row), Time(r.Time(row)), uint8(r.QualityAt(row, column))
				s.Source, s.Value = int64(s.Time)-s.Offset, s.Bits.Float()
				if !yield(&s) {
					return
				}
			}
		}
	}
}

// Manifest opens a download. It has the status that the samples go with: Picture
// for one alert, or Snapshot for all of a snapshot's raw streams.
type Manifest struct {
	Format   int       `json:"format"` // 1.
	Picture  *Picture  `json:"picture,omitempty"`
	Snapshot *Snapshot `json:"snapshot,omitempty"`
	Filtered bool      `json:"filtered,omitempty"` // Only some streams follow.
}

// End closes a download. One without it was cut short.
type End struct {
	Samples int64 `json:"samples"`
}

// A binary download is Magic and then frames. Each is one of these bytes, its
// payload's length as a little-endian uint32, and the payload.
const (
	Magic = "WSNP\x01\x00\x00\x00"

	FrameManifest = 'M' // A Manifest as JSON.
	FrameRaw      = 'R' // Farm and turbine as uint32s, then encoded runs of one kind.
	FrameDerived  = 'D' // One derived stream's Samples as JSON lines.
	FrameEnd      = 'E' // An End as JSON.
)
