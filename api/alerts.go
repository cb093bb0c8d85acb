package api

import "slices"

// Key is what an alert or a derived stream is about: one sensor, or a merged
// turbine, feeder or (with nothing set) farm.
type Key struct {
	Feeder  int `json:"feeder,omitempty"`
	Turbine int `json:"turbine,omitempty"`
	Kind    int `json:"kind,omitempty"`   // A catalogue id; meaningful only with Sensor.
	Sensor  int `json:"sensor,omitempty"` // Within the kind, from 1.
}

// The states of a snapshot, for one alert or for all its members.
const (
	Pending    = "pending"    // The farm has not yet given the alert its snapshot id.
	Collecting = "collecting" // Headquarters has acknowledged no record yet.
	Partial    = "partial"    // Saved, with a list of what is missing.
	Complete   = "complete"   // Saved, with nothing missing.
)

// The standings of an alert. An empty standing is Confirmed.
const (
	Provisional = "provisional" // Input that is missing, late or not yet on two disks could still change it.
	Confirmed   = "confirmed"
	Withdrawn   = "withdrawn" // Late input has shown that it should not have been raised.
	Unjudged    = "unjudged"  // It was provisional, and its farm can no longer confirm or withdraw it.
)

// Alert is one episode of one rule on one key.
type Alert struct {
	ID   string `json:"id"`
	Farm int    `json:"farm"`
	Key
	TurbineName string `json:"turbine_name,omitempty"` // The site's own, if the layout gives one.
	// Station says that Turbine is a met mast, substation or the like, which goes by TurbineName.
	Station     bool   `json:"station,omitempty"`
	FarmName    string `json:"farm_name,omitempty"`
	SensorName  string `json:"sensor_name,omitempty"`
	Rule        int    `json:"rule"`
	RuleVersion int    `json:"rule_version"`
	RuleName    string `json:"rule_name,omitempty"`
	Message     string `json:"message,omitempty"` // The rule's instruction to the operator.
	Test        bool   `json:"test,omitempty"`    // Raised by "windsnap doctor --test-alert".
	// ByHand is set for a snapshot by hand, or a linked one. Only a search by_hand or linked, or for its snapshot, lists one, and no feed does.
	ByHand   *ByHand `json:"by_hand,omitempty"`
	Severity string  `json:"severity"` // "warn", "alert" or "critical"; "none" with ByHand.
	Value    Float   `json:"value"`
	Unit     string  `json:"unit,omitempty"`
	// ValueName says what Value is: "gear oil temp", or "gear oil temp, difference from farm".
	ValueName string `json:"value_name,omitempty"`
	ValueWord string `json:"value_word,omitempty"` // The catalogue's word for Value, if that is a state or an alarm code.
	Silent    bool   `json:"silent,omitempty"`     // Value is how long the sensors had been silent.
	OnTrends  bool   `json:"on_trends,omitempty"`  // Its rule is judged every ten minutes, a few minutes later.

	Time     Time `json:"time"`               // Of the sample that made the rule true.
	Raised   Time `json:"raised"`             // When the farm's detector fired.
	Received Time `json:"received,omitempty"` // When headquarters first had it.
	// SilentSince, for a silence, is when the last sample arrived, or when the count began afresh after that.
	SilentSince Time `json:"silent_since,omitempty"`

	// These are set for a fault that began before the alert's window, or has outlasted it. The alert's course has the values between them.
	Onset  Time         `json:"onset,omitempty"`  // When the value began to meet the rule's test.
	Worst  *TestedValue `json:"worst,omitempty"`  // The value furthest beyond its limit, so far.
	Latest *TestedValue `json:"latest,omitempty"` // The last that the farm has read, up to the alert's end.
	// Unread is where the farm lacked the rule's input, so that a worse value may have been missed.
	Unread []Span `json:"unread,omitempty"`
	Linked []Link `json:"linked,omitempty"` // By rising time.

	// Timing is the least trusted word among the samples that raised it, if Time may be over 2 s from the truth.
	Timing       string `json:"timing,omitempty"`
	TimingReason string `json:"timing_reason,omitempty"` // In plain words.

	Standing       string `json:"standing,omitempty"`
	StandingReason string `json:"standing_reason,omitempty"` // In plain words.
	Without        []Skip `json:"without,omitempty"`         // The input that it was last judged without.

	Active    bool    `json:"active"`
	Cleared   Time    `json:"cleared,omitempty"`
	ClearedBy string  `json:"cleared_by,omitempty"` // Empty when the value recovered.
	Unchecked bool    `json:"unchecked,omitempty"`  // Active, but its "only while" is false or part of its group has no value.
	Shelved   bool    `json:"shelved,omitempty"`    // A shelf covers it now, or did when it cleared.
	Ack       *Ack    `json:"ack,omitempty"`        // The first.
	Notes     []Note  `json:"notes,omitempty"`      // Oldest first.
	Review    *Review `json:"review,omitempty"`     // Only at headquarters.
	// EndUnsure says that it has cleared while some of the rule's look-back was missing, or may have been misread. It may not be over.
	EndUnsure bool `json:"end_unsure,omitempty"`
	// WaitsForFarm says that an acknowledgement, a clear or a request for a snapshot, made at headquarters, has not reached the farm.
	WaitsForFarm bool `json:"waits_for_farm,omitempty"`

	Snapshot string `json:"snapshot,omitempty"` // Empty while State is Pending, and in a Partial record of a farm with no quorum.
	State    string `json:"state"`
	Revision int    `json:"revision,omitempty"` // Of the saved record, from 1.
	Saved    Time   `json:"saved,omitempty"`
}

// Ack is a person's acknowledgement.
type Ack struct {
	By   string `json:"by"`
	Note string `json:"note,omitempty"`
	At   Time   `json:"at"`
}

// The actions that a Note comes with.
const (
	NoteAck   = "ack"
	NoteClear = "clear"
)

// Note is what a person wrote when acknowledging or clearing an alert.
type Note struct {
	Action string `json:"action"`
	Ack
}

// AlertPage is part of a search's result, newest first.
type AlertPage struct {
	Alerts []Alert `json:"alerts"`
	Next   string  `json:"next,omitempty"` // Pass as "page" for older ones.
	// Problem says why this machine may be missing alerts. Another may do better.
	Problem string `json:"problem,omitempty"`
}

// Action asks to acknowledge or clear the listed alerts, or all of a snapshot's.
type Action struct {
	Alerts   []string `json:"alerts,omitempty"`
	Snapshot string   `json:"snapshot,omitempty"`
	Note     string   `json:"note,omitempty"`
	// Key tells a note from the same words that the account has written before. A repeat of the request has the same key.
	// With no key, such words are taken for a repeat.
	Key string `json:"key,omitempty"`
}

// KeyHeader stands in for Action.Key. Releases before 0.3.0 refuse that field, and pass over a header.
const KeyHeader = "Windsnap-Key"

// Done says how many things a request applied to.
type Done struct {
	Count int `json:"count"`
}

// The types of Event.
const (
	EventRaised   = "raised"
	EventAssigned = "assigned" // An alert that was raised as Pending now has its snapshot id.
	EventCleared  = "cleared"
	EventSnapshot = "snapshot" // State or Revision has changed.
	EventUpdated  = "updated"  // Another field has changed, such as Ack, Notes or Shelved.
	// EventCurrent restates an alert, after the feed could not resume exactly.
	EventCurrent = "current"
)

// Event is one change in the live feed, with the whole alert as it then stood.
type Event struct {
	Type  string `json:"type"`
	Alert Alert  `json:"alert"`
}

// Batch is one message of the live feed. One with no events is a heartbeat.
type Batch struct {
	Cursor string `json:"cursor,omitempty"` // Resumes the feed after this batch.
	Now    Time   `json:"now"`
	// Problem says why this machine may be missing alerts. Another may do better.
	Problem string  `json:"problem,omitempty"`
	Events  []Event `json:"events"`
}

// Shelf quiets a farm's, a rule's or a turbine's alerts until it expires. They are
// still recorded and captured.
type Shelf struct {
	ID      string `json:"id,omitempty"`
	Farm    int    `json:"farm,omitempty"`
	Turbine int    `json:"turbine,omitempty"`
	Rule    int    `json:"rule,omitempty"`
	Reason  string `json:"reason"`
	By      string `json:"by,omitempty"`
	From    Time   `json:"from,omitempty"`
	Until   Time   `json:"until"`
	// WaitingFarms have not yet confirmed the shelf or, if it has Ended, still apply it. Only at headquarters.
	WaitingFarms []int `json:"waiting_farms,omitempty"`
	Ended        bool  `json:"ended,omitempty"`
}

// ThatStand returns the alerts that speak for a group: those that are not withdrawn, or all if every one is.
func ThatStand(alerts []Alert) []Alert {
	standing := slices.DeleteFunc(slices.Clone(alerts), func(a Alert) bool { return a.Standing == Withdrawn })
	if len(standing) == 0 {
		return alerts
	}
	return standing
}
