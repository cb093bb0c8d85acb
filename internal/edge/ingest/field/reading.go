// Package field takes samples from protocols that don't number them, such as MQTT and
// InfluxDB's line protocol, and makes them keep the batch protocol's promises.
//
// Any edge takes a gateway's message and forwards it to the turbine's home machine.
// There one sequencer drops resends, numbers each sensor's samples, declares upstream
// loss and seals spans. A write returns only when two machines hold its samples, sealed
// or not, and the numbering, so that another home can carry on. One that changes a
// report-on-change sensor also waits for the farm's ledger, so that the value outlasts a blackout.
package field

import "github.com/windsnap/windsnap/internal/sample"

// Reading is one sample as a gateway sent it.
type Reading struct {
	Time    sample.Time // Source time.
	Value   float64
	Kind    sample.KindID
	Sensor  uint16
	Quality sample.Quality
	Mode    Mode
}

// Mode says how a Reading came about.
type Mode uint8

// The modes.
const (
	Live Mode = iota
	// Replayed is flagged by its source as from a backlog.
	Replayed
	// Doubt is not a sample. It says that changes of a report-on-change sensor may have been
	// lost, unless the sensor has reported since Time, by the edges' clocks.
	Doubt
)

// message is one turbine's readings.
type message struct {
	turbine  int
	arrived  sample.Time // When the first edge had it.
	readings []Reading
	encoded  []byte // A buffer for its frame.
	// forgot comes back from the home. It is the sequencer's field of that name.
	forgot sample.Time
}

// verdict is what became of a reading.
type verdict = byte

const (
	kept verdict = iota
	resent
	tooLate
	tooEarly
	notInCatalogue
)

// Reasons for a refusal, as the counters name them.
const (
	Malformed       = "malformed"
	TooLarge        = "too_large"
	UnknownSensor   = "unknown_sensor"
	UnknownTurbine  = "unknown_source"
	Forbidden       = "forbidden"
	Unauthenticated = "unauthenticated"
	Late            = "late"
	Future          = "future"
	NotReady        = "not_ready"
)
