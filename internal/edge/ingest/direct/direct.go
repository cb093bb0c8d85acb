package direct

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// Protocol connects to a device, and delivers its messages for as long as it misses none. It returns why it could not go on.
// Its first messages give the value of each sensor that reports on change.
type Protocol func(ctx context.Context, d *Device, line Line) error

// Line is where a Protocol leaves what it gets.
type Line interface {
	// Deliver takes the message as its own. It waits while the farm is behind.
	Deliver(Message)
	// Receiving says that more of a message has come.
	Receiving()
	// Room returns an empty list for a message's readings, which may have no room yet.
	Room() []Reading
	// Interrupted says that messages have stopped, but may yet go on with none missed.
	Interrupted(error)
	// Warn replaces the list of what is wrong with some sensors, in plain sentences.
	Warn([]string)
	// Started gives a time that changes whenever the device restarts.
	Started(sample.Time)
}

// Message is what a device has given at one go.
type Message struct {
	// Span is the time in which the readings were taken, by a clock that all the device's readers share. It begins where the last one ended.
	Span     sample.Span
	Readings []Reading
	// Ahead is how far beyond its span some were taken, where others of that time have yet to be.
	Ahead sample.Time
	// Pace is how soon the next message is due, even if it has no readings.
	Pace sample.Time
	// IsPart says that more readings of its span are to come. The next message then begins where this one does.
	IsPart bool
	// Confirms says that each report-on-change value which has no reading still holds. Otherwise its periodic readings are no signs of life.
	Confirms bool
	// Lacks, unless empty, says why some of the span's readings are missing.
	Lacks Cause
	// Pauses has the times, by the readings' clock, in which the device may or may not have sampled. Lacks is then set.
	Pauses []sample.Span
	// Unread has the sensors that the connection was not reading at the span's end. One that reports on change has a reading when it is read again.
	Unread Set
	// Logged, unless nil, is set once the message is on this edge's disk, or the farm has it. The device may be told so only then.
	Logged *atomic.Bool
}

// completes returns the end of the time that has no more readings to come.
func (m *Message) completes() sample.Time {
	if m.IsPart {
		return m.Span.From
	}
	return m.Span.To
}

// Reading is one sample.
type Reading struct {
	Time   sample.Time
	Value  float64
	Sensor int32  // Among the device's.
	Status uint32 // Its OPC UA status code.
	// Age is set if the protocol has made it, on the device's word that the last reading still holds.
	Age     series.Age
	Quality sample.Quality
	// Lost makes it no sample. It says that the sensor's changes after Time are missing, up to its next reading.
	Lost bool
	// Initial is what the sensor had when the connection began. It may be old.
	Initial bool

	// isLast is for a loss at the end of its reader's last connection. Another may yet show that it has missed nothing.
	isLast  bool
	message int32 // In a comparison, its place among those compared, or -1 if it came before them.
}

// ID names a device within its farm.
type ID struct {
	_        struct{} `cbor:",toarray"`
	Turbine  int
	Protocol string // As package catalog names it.
}

// Device is what is read of one turbine by one protocol.
type Device struct {
	ID
	Address      catalog.Address
	Certificates []string
	Sensors      []Sensor // By kind, and then by index.
}

// Sensor is one of a device's.
type Sensor struct {
	series.Shape // Of its kind.
	Index        int
	Name         string
	Node         string
	MayBeSteady  bool
	Register     catalog.Register
	Coding       *catalog.Coding
}

// Interval is how often the sensor is to be sampled. One that reports on change is looked at each second or more, since its value is restated that often.
func (s *Sensor) Interval() sample.Time {
	if s.OnChange {
		return min(s.Period, sample.Second)
	}
	return s.Period
}

// Devices lists a farm's.
func Devices(table *route.Table) (devices []*Device) {
	farm := table.Catalog.Farm(table.Farm)
	if farm == nil {
		return nil
	}
	for i := range farm.Turbines {
		for _, protocol := range []string{catalog.OPCUA, catalog.Modbus} {
			if d := deviceOf(table, &farm.Turbines[i], protocol); len(d.Sensors) > 0 {
				devices = append(devices, &d)
			}
		}
	}
	return devices
}

func deviceOf(table *route.Table, t *catalog.Turbine, protocol string) Device {
	address, ok := t.Address(protocol)
	if !ok {
		return Device{}
	}
	d := Device{ID: ID{Turbine: t.ID, Protocol: protocol}, Address: address}
	if protocol == catalog.OPCUA {
		d.Certificates = t.Certificates
	}
	for _, id := range table.Catalog.Models[t.Model].Kinds {
		kind, shape := &table.Catalog.Kinds[id], table.Shape(sample.Group{Turbine: t.ID, Kind: id})
		shape.Rewired = "" // That is of the whole kind, and some of its sensors may be as they were.
		for i := range kind.Count {
			s := Sensor{Shape: shape, Index: i, Name: kind.SensorName(i)}
			switch {
			case protocol == catalog.OPCUA && len(kind.Nodes) > 0:
				s.Node, s.MayBeSteady = kind.Node(t, i), kind.MayBeSteady && !kind.OnChange
			case protocol == catalog.Modbus && len(kind.Registers) > 0:
				s.Register, s.Coding = kind.Registers[i], kind.Coding
			default:
				continue
			}
			d.Sensors = append(d.Sensors, s)
		}
	}
	return d
}

// digest differs between two imports that give the device other sensors. It is never zero.
func (d *Device) digest() uint32 {
	var ids []byte
	for _, s := range d.Sensors {
		ids = fmt.Appendln(ids, s.Kind, s.Index)
	}
	return crc32.ChecksumIEEE(ids) | 1
}

// placed returns the device's owner and its standby. Either may be "".
func (d *Device) placed(table *route.Table) []string {
	lane := table.LaneOf(sample.Group{Turbine: d.Turbine, Kind: d.Sensors[0].Kind})
	return []string{lane.Primary, lane.Standby}
}
