// Package field takes samples from protocols that don't number them, such as MQTT and
// InfluxDB's line protocol, and turns them into log entries.
//
// Any edge takes any message, whatever its times. It decides nothing about order, resends or
// loss: package series works those out on reading. A write returns when two disks have it.
package field

import (
	"math"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// NoTime is the time of a Reading that came without one. It gets that of its arrival.
const NoTime sample.Time = math.MinInt64

// Reading is one sample as a gateway sent it.
type Reading struct {
	Time    sample.Time // Source time, or NoTime.
	Value   float64
	Quality sample.Quality
	Mode    Mode
	Source  Source
	Status  uint32 // Its OPC UA status code, if it has one.
	Session uint16 // As a series.Reading has it.
	Guess   series.Guess
	Age     series.Age // It has one only if it has no Source.
	// Overflowed says that its source has dropped changes just before it.
	Overflowed bool
	// Born is when the birth came that it is of, or that a Doubt is about, or zero. A later birth on another connection voids the Doubt.
	Born sample.Time
	// Leg, unless zero, is the one of a twin's two that a birth or a doubt is of.
	Leg series.Leg
	// Lag, for a birth, is how far its source's clock is known to be behind this edge's.
	Lag sample.Time
}

// traits is for a change.
func (r *Reading) traits() (traits lastvalue.Traits) {
	if r.Mode == Replayed || r.Mode == InOrder {
		traits |= lastvalue.Replayed
	}
	if r.Source.subscribed {
		traits |= lastvalue.Subscribed
	}
	if r.Overflowed {
		traits |= lastvalue.Overflowed
	}
	return traits
}

// Mode says how a Reading came about.
type Mode uint8

// The modes.
const (
	Live Mode = iota
	// Replayed is flagged by its source as from a backlog.
	Replayed
	// InOrder is a change whose time alone says where it belongs. Its arrival says nothing of that.
	InOrder
	// Birth is the value that holds now, however old its time. It ends a Doubt.
	Birth
	// Doubt is not a sample. It says that changes of a report-on-change sensor may have been
	// lost, unless the sensor has reported since Time, by the edges' clocks.
	Doubt
	// Lost is a Doubt for a message that is known to be lost, which came after Time. No backlog makes up for it.
	Lost
	// LostAfter is Lost, where Time is by the source's clock.
	LostAfter
	// Suspect says that the source, which has died, may have done so as early as Time, by the edges' clocks.
	Suspect
)

// Reasons for a refusal, as the counters name them.
const (
	Malformed       = "malformed"
	TooLarge        = "too_large"
	UnknownSensor   = "unknown_sensor"
	UnknownTurbine  = "unknown_source"
	Forbidden       = "forbidden"
	Unauthenticated = "unauthenticated"
	NotReady        = "not_ready"
)
