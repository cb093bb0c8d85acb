package direct

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file has the form of a device and its messages in the spool.

// spooledDevice is a stream's head.
type spooledDevice struct {
	Turbine  int    `cbor:"1,keyasint"`
	Protocol string `cbor:"2,keyasint"`
	Sensors  int    `cbor:"3,keyasint"`
	Digest   uint32 `cbor:"4,keyasint"`
	// Named finds them again after an import. The farm may no longer have the catalogue by which they were read.
	Named []spooledSensor `cbor:"5,keyasint"`
}

type spooledSensor struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Source uint32
}

// source is a checksum of where and how a sensor is read.
func (d *Device) source(sensor int) uint32 {
	s := &d.Sensors[sensor]
	return crc32.ChecksumIEEE(records.Marshal([]any{d.Address.String(), s.OnChange, s.Node, s.Register, s.Coding}))
}

func (d *Device) spooled() []byte {
	named := make([]spooledSensor, len(d.Sensors))
	for i := range named {
		named[i] = spooledSensor{Name: d.Sensors[i].Name, Source: d.source(i)}
	}
	return records.Marshal(spooledDevice{d.Turbine, d.Protocol, len(d.Sensors), d.digest(), named})
}

// spooledMessage follows its own size, and is followed by its readings.
type spooledMessage struct {
	Span      sample.Span   `cbor:"1,keyasint"`
	Confirms  bool          `cbor:"2,keyasint,omitempty"`
	Lacks     Cause         `cbor:"3,keyasint,omitempty"`
	Pauses    []sample.Span `cbor:"4,keyasint,omitempty"`
	Unread    []byte        `cbor:"5,keyasint,omitempty"`
	Read      sample.Time   `cbor:"6,keyasint"`
	At        sample.Time   `cbor:"7,keyasint"`
	Connected sample.Time   `cbor:"8,keyasint"`
	Epoch     uint64        `cbor:"9,keyasint"`
	Catalog   uint32        `cbor:"10,keyasint"`
}

// A reading is a byte of these flags, and then what they leave to say, in their order. With no flag, it is of the last reading's sensor.
const (
	nextSensor  = 1 << iota
	otherSensor // A varint gives the difference.
	otherTime   // A varint gives how much later it is than was guessed.
	narrowValue // It is a float32. Any other is a float64.
	hasStatus   // A byte of quality and four of status follow.
	isLost
	isInitial
	hasAge // A varint gives it.
)

var (
	be           = binary.BigEndian
	errMalformed = errors.New("malformed message in the spool")
)

// guess expects a sensor's first reading at the time of the last sensor's first, and each other a step later. That saves half of the bytes.
type guess struct {
	sensor            int32
	first, last, step sample.Time
}

func (g *guess) timeOf(sensor int32) sample.Time {
	if sensor != g.sensor {
		return g.first
	}
	return g.last + g.step
}

func (g *guess) learn(r *Reading) {
	if r.Sensor != g.sensor {
		g.sensor, g.first = r.Sensor, r.Time
	} else {
		g.step = r.Time - g.last
	}
	g.last = r.Time
}

func (m *received) spooled() []byte {
	head := records.Marshal(spooledMessage{m.Span, m.Confirms, m.Lacks, m.Pauses, []byte(m.Unread), m.read, m.at, m.connected, m.epoch, m.catalog})
	data := append(binary.AppendUvarint(make([]byte, 0, 16+len(head)+12*len(m.Readings)), uint64(len(head))), head...)
	g := guess{sensor: -1, first: m.Span.To}
	for i := range m.Readings {
		r, at, flags := &m.Readings[i], len(data), byte(0)
		if data = append(data, 0); r.Sensor == g.sensor+1 {
			flags = nextSensor
		} else if r.Sensor != g.sensor {
			data, flags = binary.AppendVarint(data, int64(r.Sensor-g.sensor)), otherSensor
		}
		if later := r.Time - g.timeOf(r.Sensor); later != 0 {
			data, flags = binary.AppendVarint(data, int64(later)), flags|otherTime
		}
		if g.learn(r); float64(float32(r.Value)) == r.Value {
			data, flags = be.AppendUint32(data, math.Float32bits(float32(r.Value))), flags|narrowValue
		} else {
			data = be.AppendUint64(data, math.Float64bits(r.Value))
		}
		if r.Quality != 0 || r.Status != 0 {
			data, flags = be.AppendUint32(append(data, byte(r.Quality)), r.Status), flags|hasStatus
		}
		if r.Age != 0 {
			data, flags = binary.AppendVarint(data, int64(r.Age)), flags|hasAge
		}
		if r.Lost {
			flags |= isLost
		}
		if r.Initial {
			flags |= isInitial
		}
		data[at] = flags
	}
	return data
}

// unspool is the reverse of spooled, for a device with some number of sensors.
func unspool(data []byte, sensors int) (*received, error) {
	var head spooledMessage
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) || records.Unmarshal(data[n:n+int(size)], &head) != nil {
		return nil, errMalformed
	}
	m := &received{
		Message: Message{Span: head.Span, Confirms: head.Confirms, Lacks: head.Lacks, Pauses: head.Pauses, Unread: Set(head.Unread)},
		read:    head.Read, at: head.At, connected: head.Connected, epoch: head.Epoch, catalog: head.Catalog,
	}
	g := guess{sensor: -1, first: m.Span.To}
	for rest := (cursor{data: data[n+int(size):]}); len(rest.data) > 0; {
		flags := rest.take(1)[0]
		r := Reading{Sensor: g.sensor + int32(flags&nextSensor), Lost: flags&isLost != 0, Initial: flags&isInitial != 0}
		if flags&otherSensor != 0 {
			r.Sensor += int32(rest.varint())
		}
		if r.Time = g.timeOf(r.Sensor); flags&otherTime != 0 {
			r.Time += sample.Time(rest.varint())
		}
		if g.learn(&r); flags&narrowValue != 0 {
			r.Value = float64(math.Float32frombits(be.Uint32(rest.take(4))))
		} else {
			r.Value = math.Float64frombits(be.Uint64(rest.take(8)))
		}
		if flags&hasStatus != 0 {
			r.Quality, r.Status = sample.Quality(rest.take(1)[0]), be.Uint32(rest.take(4))
		}
		if flags&hasAge != 0 {
			r.Age = series.Age(rest.varint())
		}
		if rest.isShort || r.Sensor < 0 || int(r.Sensor) >= sensors {
			return nil, errMalformed
		}
		m.Readings = append(m.Readings, r)
	}
	return m, nil
}

// cursor gives zeros beyond its data.
type cursor struct {
	data    []byte
	isShort bool
}

func (c *cursor) take(n int) (taken []byte) {
	if n > len(c.data) {
		c.data, c.isShort = make([]byte, n), true
	}
	taken, c.data = c.data[:n], c.data[n:]
	return taken
}

func (c *cursor) varint() int64 {
	v, n := binary.Varint(c.data)
	c.data, c.isShort = c.data[max(0, n):], c.isShort || n <= 0
	return v
}
