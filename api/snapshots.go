package api

// Picture is the status of the part of a snapshot that one alert needs.
type Picture struct {
	Alert    Alert    `json:"alert"`
	Headline string   `json:"headline"`
	Window   Span     `json:"window"`
	Progress Progress `json:"progress"`
	// Raw lists the raw streams that the alert needs, and Derived the stages' outputs.
	Raw        []Part     `json:"raw"`
	Derived    []Derived  `json:"derived"`
	Missing    []Missing  `json:"missing"`
	Revisions  []Revision `json:"revisions"`
	Provenance Provenance `json:"provenance"`
}

// Snapshot is the status of all the alerts that share a snapshot id.
type Snapshot struct {
	ID   string `json:"id"`
	Farm int    `json:"farm"`
	// State is Collecting while any member is, else Partial if any member is.
	State    string         `json:"state"`
	States   map[string]int `json:"states"` // Members by state.
	Saved    Time           `json:"saved,omitempty"`
	Window   Span           `json:"window"`
	Progress Progress       `json:"progress"` // Of the union of the members' raw streams.
	Raw      []Part         `json:"raw"`
	Missing  []Missing      `json:"missing"` // Raw streams only.
	Members  []Alert        `json:"members"` // Oldest first.
	Rules    []Rule         `json:"rules"`   // As they ran.
	Review   *Review        `json:"review,omitempty"`
}

// Progress says how much of the raw data has arrived.
type Progress struct {
	Streams int     `json:"streams"`
	Whole   int     `json:"whole"` // Streams with nothing missing.
	Share   float64 `json:"share"` // Of all streams' time, from 0 to 1.
}

// Part is a block of raw streams over one span: every sensor of each of Kinds, on
// each of Turbines that has that kind. Parts may overlap.
type Part struct {
	Farm     int   `json:"farm"`
	Turbines []int `json:"turbines"`
	Kinds    []int `json:"kinds"`
	Span
}

// Derived is the output of one step of the rule, for one key.
type Derived struct {
	Stream string `json:"stream"`
	Step   int    `json:"step"` // From 1.
	Text   string `json:"text"` // "rolling mean 10s"
	Unit   string `json:"unit,omitempty"`
	Key
}

// Missing is a span of one or more streams that the snapshot lacks.
type Missing struct {
	Farm    int `json:"farm"`
	Turbine int `json:"turbine,omitempty"`
	// For raw streams, Kind is a catalogue id, and Sensors counts from 1.
	Kind    *int  `json:"kind,omitempty"`
	Sensors []int `json:"sensors,omitempty"`
	// For derived streams, Step counts from 1.
	Step int    `json:"step,omitempty"`
	Name string `json:"name"` // The kind's name or the step's text.
	Span
	Reason string `json:"reason"`
	Detail string `json:"detail"`         // The reason in plain words.
	Open   bool   `json:"open,omitempty"` // It may yet arrive.
}

// Revision is one saved version of an alert's record.
type Revision struct {
	Revision int       `json:"revision"`
	State    string    `json:"state"`
	Saved    Time      `json:"saved"`
	Missing  []Missing `json:"missing,omitempty"`
}

// Provenance is what made an alert and its derived streams.
type Provenance struct {
	Rule     Rule   `json:"rule"`
	DataFrom Time   `json:"data_from"` // The rule read nothing up to here.
	Seals    []Seal `json:"seals,omitempty"`
	Skips    []Skip `json:"skips,omitempty"`
}

// Seal is the farm's record of one step's window.
type Seal struct {
	Step    int    `json:"step"`
	Through Time   `json:"through"`
	Sum     string `json:"sum"`
	Ended   bool   `json:"ended,omitempty"` // A source fell silent before the window's end.
}

// Skip is input that the rule went on without, and so did not calculate from.
type Skip struct {
	Turbine int `json:"turbine"`
	Kind    int `json:"kind"`
	Span
	Lost bool `json:"lost,omitempty"`
}

// Review is an engineer's judgement of a snapshot.
type Review struct {
	Verdict string `json:"verdict"`
	Note    string `json:"note"`
	Hold    bool   `json:"hold"` // Retention never deletes it.
	By      string `json:"by"`
	At      Time   `json:"at"`
}

// ReviewRequest changes the fields that are set.
type ReviewRequest struct {
	Verdict *string `json:"verdict,omitempty"` // One of Verdicts, or empty.
	Note    *string `json:"note,omitempty"`
	Hold    *bool   `json:"hold,omitempty"`
}

// Verdicts lists what a Review can say.
func Verdicts() []string { return []string{"real fault", "bad sensor", "bad rule", "test"} }
