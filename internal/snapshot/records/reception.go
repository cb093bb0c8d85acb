package records

import "github.com/windsnap/windsnap/internal/sample"

// Reception is what a farm has lately had from one turbine's gateways.
type Reception struct {
	Sensors     []Heard      // Only those that have sent something.
	Refusals    []Refusal    // The latest first.
	Connections []Connection `cbor:",omitempty"`
	// Stopped has the last samples of sensors that have not lately been heard.
	Stopped []Heard `cbor:",omitempty"`
	// Away names the edges that could not be asked.
	Away []string `cbor:",omitempty"`
	// At is when the farm was asked, by the clock that dates arrivals. A farm of release 0.2.0 gives none.
	At sample.Time `cbor:",omitempty"`
}

// Heard is one sensor's last sample, and how its samples have been coming.
type Heard struct {
	_       struct{} `cbor:",toarray"`
	Kind    sample.KindID
	Sensor  int // From 0.
	Time    sample.Time
	Value   float64
	Quality sample.Quality
	// Hz is zero with fewer than two samples. Arrived is when that last one came.
	// Both are zero for a sensor that reports on change.
	Hz      float64
	Arrived sample.Time
}

// Refusal counts the times that an edge has refused one thing.
type Refusal struct {
	Refused
	Count   int
	Last    sample.Time
	Example string
}

// Refused says what was refused, and from whom.
type Refused struct {
	Protocol, Gateway, Reason string
	Turbine                   int    `cbor:",omitempty"` // Zero if it isn't known.
	Tag                       string `cbor:",omitempty"` // A name that the catalogue doesn't have.
}
