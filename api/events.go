package api

// EventLog is one page of what turbines' codes, states and switches did, the newest first.
type EventLog struct {
	// It has every event that was asked for from Since to Until, but for those of its first instant that are on the next page.
	Since  Time           `json:"since"`
	Until  Time           `json:"until"`
	Events []TurbineEvent `json:"events"`
	// Gaps are the parts of that time whose events may not all be listed. With MoreGaps, only the newest of them fitted.
	Gaps     []EventGap `json:"gaps"`
	MoreGaps bool       `json:"more_gaps,omitempty"`
	Next     string     `json:"next,omitempty"`
}

// TurbineEvent is a change of a code, state or switch.
type TurbineEvent struct {
	Time    Time   `json:"time"` // That of the first sample with the new value.
	Farm    int    `json:"farm"`
	Turbine int    `json:"turbine"`
	Sensor  string `json:"sensor"`
	Value   Float  `json:"value"`
	Word    string `json:"word,omitempty"`
	// Was is left out if the sensor was not seen in the day before.
	Was     *Float `json:"was,omitempty"`
	WasWord string `json:"was_word,omitempty"`
	// After is set if the change came in a gap. It is when Was was last seen.
	After Time   `json:"after,omitempty"`
	Text  string `json:"text"`
}

// The reasons of an EventGap.
const (
	GapLeftOut    = "left_out"    // The sensor chattered, and its changes were only counted.
	GapUnseen     = "unseen"      // No samples came, or the farm lost them.
	GapBadQuality = "bad_quality" // Its samples were bad or uncertain.
	GapUnsure     = "unsure"      // Its last report may have been out of date.
	GapNoRecord   = "no_record"   // This machine has nothing of ten minutes or more. That may yet come.
)

// EventGap is a time in which some sensors of some turbines may have had other changes than are listed. It is widened to whole seconds.
type EventGap struct {
	Span
	Farm     int      `json:"farm"`
	Turbines []int    `json:"turbines"`
	Sensors  []string `json:"sensors"` // A kind's name stands for all of its sensors.
	Reason   string   `json:"reason"`
	Changes  int      `json:"changes,omitempty"` // Those left out, of each sensor.
	Text     string   `json:"text"`
}

// MaxEvents is the most that one page may have.
const MaxEvents = 10_000
