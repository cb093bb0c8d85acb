package api

// Unsure is a span in which the values of some of a turbine's sensors may be out of date or misread.
type Unsure struct {
	Farm    int       `json:"farm"`
	Turbine int       `json:"turbine"`
	Sensors []Sensors `json:"sensors"`
	Span
	Since  Time   `json:"since"` // Until then they were known. It may be long before the span.
	Reason string `json:"reason"`
	Detail string `json:"detail"` // In plain words.
}

// Covers reports whether it is about a stream.
func (u *Unsure) Covers(s Stream) bool {
	return (&Timing{Farm: u.Farm, Turbine: u.Turbine, Sensors: u.Sensors}).Covers(s)
}

// UnsureInput lists turbines that a rule watches with a value that may be out of date or misread.
type UnsureInput struct {
	Turbines []int  `json:"turbines"`
	Sensor   string `json:"sensor"` // The name of its kind.
	Since    Time   `json:"since"`  // The earliest.
	Reason   string `json:"reason"`
	Detail   string `json:"detail"` // In plain words.
}
