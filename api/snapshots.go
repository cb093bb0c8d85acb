package api

// Picture is the status of the part of a snapshot that one alert needs.
type Picture struct {
	// Alert's State, Revision, Saved and Value are those of the revision that is described.
	Alert    Alert  `json:"alert"`
	Headline string `json:"headline"`
	Contents
	// Unchecked counts the raw streams that Progress and Missing leave out, in a farm's quick answer.
	Unchecked int `json:"unchecked,omitempty"`
	// GridVoltage says that it has some, as a grid report needs. Downloads and exports leave this out.
	GridVoltage bool       `json:"grid_voltage,omitempty"`
	Trigger     Trigger    `json:"trigger"`
	Models      []Model    `json:"models"`
	Derived     []Derived  `json:"derived"`
	Revisions   []Revision `json:"revisions"` // Only at headquarters.
	Provenance  Provenance `json:"provenance"`
	Review      *Review    `json:"review,omitempty"`
}

// Snapshot is the status of all the alerts that share a snapshot id.
type Snapshot struct {
	ID   string `json:"id"`
	Farm int    `json:"farm"`
	// State is Collecting while any member is, else Partial if any member is.
	State  string         `json:"state"`
	States map[string]int `json:"states"` // Members by state.
	Saved  Time           `json:"saved,omitempty"`
	// Contents is the union of the members' raw streams, as it stands now.
	Contents
	Members []Alert `json:"members"`          // Oldest first.
	Rules   []Rule  `json:"rules"`            // As they ran.
	Review  *Review `json:"review,omitempty"` // If all members have the same.
}

// Contents is what a snapshot should hold, and what it lacks.
type Contents struct {
	Window  Span   `json:"window"`
	Catalog int    `json:"catalog"` // The version that names the kinds.
	Raw     []Part `json:"raw"`     // For one alert, the first holds the rule's causes.
	Kinds   []Kind `json:"kinds"`   // Those of Raw.
	// AtHQ says that a farm no longer holds the samples, and so gives none of the
	// fields below: ask headquarters.
	AtHQ     bool      `json:"at_hq,omitempty"`
	Progress *Progress `json:"progress,omitempty"`
	Missing  []Missing `json:"missing,omitzero"`
	Clocks   []Clock   `json:"clocks,omitempty"`
	// Timing says how far the times of the raw streams can be trusted, wherever Timings says nothing else.
	Timing  string   `json:"timing,omitempty"`
	Timings []Timing `json:"timings,omitempty"`
	// Unsure lists the values that may be out of date or misread.
	Unsure []Unsure `json:"unsure,omitempty"`
	// StatusCodes lists those that OPC UA servers gave to the edges that read them.
	StatusCodes []StatusCode `json:"status_codes,omitempty"`
	// CheckedByTiming lists the periodic streams in which only a pause can show a loss. Where times are irregular, a lost sample could hide.
	CheckedByTiming []TurbineKinds `json:"checked_by_timing,omitempty"`
	// Numbered lists the streams whose protocol has no sequence numbers. Theirs are windsnap's, and hold only within this revision.
	Numbered []TurbineKinds `json:"numbered_by_windsnap,omitempty"`
}

// TurbineKinds is some kinds of one turbine.
type TurbineKinds struct {
	Farm    int   `json:"farm"`
	Turbine int   `json:"turbine"`
	Kinds   []int `json:"kinds"`
}

// Sensors is adjacent sensors of one kind.
type Sensors struct {
	Kind  int `json:"kind"`
	First int `json:"first_sensor"` // From 1.
	Count int `json:"count"`
}

// Clock is a span in which an offset was added to the times of some of a turbine's sensors.
type Clock struct {
	Farm    int   `json:"farm"`
	Turbine int   `json:"turbine"`
	Offset  int64 `json:"offset_ns,string"` // Farm time minus source time.
	Span
	Sensors []Sensors `json:"sensors,omitempty"` // A record of release 0.1.0 lists none.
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

// Model is the turbines of a snapshot that are on one farm and of one model, and all
// the kinds that such a turbine has.
type Model struct {
	Farm     int   `json:"farm"`
	Turbines []int `json:"turbines"`
	Kinds    []int `json:"kinds"`
}

// Derived is the output of one step of the rule, for one key.
type Derived struct {
	Stream Stream `json:"stream"`
	Text   string `json:"text"` // "rolling mean 10s"
	Unit   string `json:"unit,omitempty"`
	Span
}

// Missing is a span in which some streams lack samples, and why. They have none in it, unless its detail says so.
type Missing struct {
	// Stream is the first of Count streams. The others are the next sensors of its kind.
	Stream Stream `json:"stream"`
	Count  int    `json:"count"`
	Name   string `json:"name"` // The kind's name or the step's text.
	Span
	Reason string `json:"reason"`
	Detail string `json:"detail"`         // The reason in plain words.
	Open   bool   `json:"open,omitempty"` // The samples may yet arrive.
}

// Covers reports whether a stream is among the missing ones.
func (m *Missing) Covers(s Stream) bool {
	offset := s.Sensor - m.Stream.Sensor
	s.Sensor = m.Stream.Sensor
	return s == m.Stream && offset >= 0 && offset < m.Count
}

// Revision is one saved version of an alert's record.
type Revision struct {
	Revision int    `json:"revision"`
	State    string `json:"state"`
	Saved    Time   `json:"saved"`
}

// Provenance is what made an alert and its derived streams.
type Provenance struct {
	Rule     Rule `json:"rule"`
	DataFrom Time `json:"data_from"` // The rule read nothing up to here.
	// LeadNS is how many nanoseconds before the window its report-on-change streams start.
	LeadNS int64  `json:"lead_ns,omitempty"`
	Seals  []Seal `json:"seals,omitempty"`
	Skips  []Skip `json:"skips,omitempty"` // Only in a record of release 0.1.0. Later alerts have Without.
	// Trends is set if the rule works on those. They are then its causes, and give RecomputedValue in place of the samples.
	Trends *TrendCauses `json:"trends,omitempty"`
	// RecomputedValue is what the snapshot's samples give at the alert's time. In a complete
	// record it is the alert's value, unless the alert was withdrawn.
	RecomputedValue *Float `json:"recomputed_value,omitempty"`
	// Channels is given with a saved revision: the causes first, and then related streams up to a limit.
	Channels        []Channel `json:"channels,omitempty"`
	ChannelsOmitted int       `json:"channels_omitted,omitempty"`
}

// Channel is the way that one kind of one turbine took into a snapshot.
type Channel struct {
	Farm    int    `json:"farm"`
	Turbine int    `json:"turbine"`
	Kind    int    `json:"kind"`
	Name    string `json:"name"`
	Cause   bool   `json:"cause,omitempty"` // The rule reads it.
	// Markers is by rising time, and may reach beyond the window. Samples that release 0.1.0 recorded have none.
	Markers []Markers `json:"markers"`
	// Positions is of all that the markers enclosed, apart from samples that came with no sequence numbers.
	Positions []Position `json:"positions"`
	Holes     []Span     `json:"holes,omitempty"`
	Digest    string     `json:"digest"` // The sum of the markers' digests.
}

// Markers is a span that one source stage sent between an opening and a closing marker.
type Markers struct {
	Passage
	Span
}

// Passage is where and when a snapshot's markers passed a stage.
type Passage struct {
	By     string `json:"by,omitempty"` // The edge machine.
	Opened Time   `json:"opened,omitempty"`
	Closed Time   `json:"closed,omitempty"`
	// Edition rises when the farm records or seals a span again, with samples that came late.
	Edition uint64 `json:"edition,omitempty"`
}

// Position is the first and last sequence numbers that some sensors have in one incarnation.
type Position struct {
	FirstSensor int    `json:"first_sensor"` // From 1.
	Count       int    `json:"count"`
	Incarnation uint32 `json:"incarnation"`
	First       uint64 `json:"first,string"`
	Last        uint64 `json:"last,string"`
}

// Seal is the farm's record of one step's window.
type Seal struct {
	Step    int    `json:"step"`
	Through Time   `json:"through"`
	Sum     string `json:"sum"`
	Ended   bool   `json:"ended,omitempty"` // A source fell silent before the window's end.
	// Rebuilt says that the farm had lost some of the step's causes, and could not vouch for it. It is then
	// calculated from the snapshot's samples alone, and Sum is not of it.
	Rebuilt bool `json:"rebuilt,omitempty"`
	// Unmarked lists the turbines that Sum leaves out, as their markers have not arrived.
	Unmarked []int `json:"unmarked,omitempty"`
	Passage
}

// Skip is input that the rule went on without, and so did not calculate from.
type Skip struct {
	Turbine int `json:"turbine"`
	Kind    int `json:"kind"`
	Span
	Lost bool `json:"lost,omitempty"`
	// Unsure, if set, is why the rule may have lacked a change in the span, or gone by a misread sample.
	Unsure string `json:"unsure,omitempty"`
}

// Review is an engineer's judgement of an alert and its snapshot.
type Review struct {
	Verdict string `json:"verdict"`
	Note    string `json:"note"`
	Hold    bool   `json:"hold"` // Retention never deletes it.
	By      string `json:"by"`   // Who last changed any of it.
	At      Time   `json:"at"`
	// VerdictBy and NoteBy gave the verdict and wrote the note, if there is one.
	VerdictBy string `json:"verdict_by,omitempty"`
	NoteBy    string `json:"note_by,omitempty"`
}

// ReviewRequest changes the fields that are set.
type ReviewRequest struct {
	Verdict *string `json:"verdict,omitempty"` // One of Verdicts, or empty.
	Note    *string `json:"note,omitempty"`
	Hold    *bool   `json:"hold,omitempty"`
	// Check refuses the change if a review is later than Seen: the latest At that the caller saw, if any.
	Check bool `json:"check,omitempty"`
	Seen  Time `json:"seen,omitempty"`
}

// AlertsReview makes the same change to the review of each of some alerts.
type AlertsReview struct {
	Alerts []string `json:"alerts"`
	ReviewRequest
}

// Verdicts lists what a Review can say.
func Verdicts() []string { return []string{"real fault", "bad sensor", "bad rule", "test"} }
