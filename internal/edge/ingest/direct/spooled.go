package direct

import (
	"encoding/binary"
	"errors"
	"math"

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
}

func (d *Device) spooled() []byte {
	return records.Marshal(spooledDevice{d.Turbine, d.Protocol, len(d.Sensors), d.digest()})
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

// A reading is a byte of these flags, and then what they leave to say, in their order. Its sensor, time and value go by the reading before it.
const (
	otherSensor = 1 << iota // A varint gives the difference.
	otherStep               // A varint gives how much longer the step in time is than the last.
	narrowValue             // It is a float32. Any other is a float64.
	hasStatus               // A byte of quality and four of status follow.
	isLost
	isInitial
)

var (
	be           = binary.BigEndian
	errMalformed = errors.New("malformed message in the spool")
)

func (m *received) spooled() []byte {
	head := records.Marshal(spooledMessage{m.Span, m.Confirms, m.Lacks, m.Pauses, []byte(m.Unread), m.read, m.at, m.connected, m.epoch, m.catalog})
	data := append(binary.AppendUvarint(make([]byte, 0, 16+len(head)+12*len(m.Readings)), uint64(len(head))), head...)
	var sensor int32
	last, step := m.Span.To, sample.Time(0)
	for i := range m.Readings {
		r, at, flags := &m.Readings[i], len(data), byte(0)
		if data = append(data, 0); r.Sensor != sensor {
			data, flags, sensor = binary.AppendVarint(data, int64(r.Sensor-sensor)), otherSensor, r.Sensor
		}
		if r.Time-last != step {
			data, flags, step = binary.AppendVarint(data, int64(r.Time-last-step)), flags|otherStep, r.Time-last
		}
		if last = r.Time; float64(float32(r.Value)) == r.Value {
			data, flags = be.AppendUint32(data, math.Float32bits(float32(r.Value))), flags|narrowValue
		} else {
			data = be.AppendUint64(data, math.Float64bits(r.Value))
		}
		if r.Quality != 0 || r.Status != 0 {
			data, flags = be.AppendUint32(append(data, byte(r.Quality)), r.Status), flags|hasStatus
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
	last, step := Reading{Time: m.Span.To}, sample.Time(0)
	for rest := (cursor{data: data[n+int(size):]}); len(rest.data) > 0; m.Readings = append(m.Readings, last) {
		flags := rest.take(1)[0]
		last = Reading{Sensor: last.Sensor, Time: last.Time, Lost: flags&isLost != 0, Initial: flags&isInitial != 0}
		if flags&otherSensor != 0 {
			last.Sensor += int32(rest.varint())
		}
		if flags&otherStep != 0 {
			step += sample.Time(rest.varint())
		}
		if last.Time += step; flags&narrowValue != 0 {
			last.Value = float64(math.Float32frombits(be.Uint32(rest.take(4))))
		} else {
			last.Value = math.Float64frombits(be.Uint64(rest.take(8)))
		}
		if flags&hasStatus != 0 {
			last.Quality, last.Status = sample.Quality(rest.take(1)[0]), be.Uint32(rest.take(4))
		}
		if rest.isShort || last.Sensor < 0 || int(last.Sensor) >= sensors {
			return nil, errMalformed
		}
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
