package records

import "github.com/windsnap/windsnap/internal/sample"

// Recount is one step in finding what headquarters has lost of a farm's alerts, as by a restore.
type Recount struct {
	// Lost is those of the last step that the farm must send again, with their samples.
	Lost []AlertID `cbor:",omitempty"`
	// After is the last of that step, and asks for those that follow it.
	After Receipt
}

// Receipt is what a farm believes that headquarters has of one alert.
type Receipt struct {
	_        struct{} `cbor:",toarray"`
	Time     sample.Time
	Alert    AlertID
	Rev      int
	State    State
	Revision int
}

// CourseReceipt names one revision of the course of the alert at Time.
type CourseReceipt struct {
	Time  sample.Time
	Alert AlertID
	Rev   sample.Time
}
