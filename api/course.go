package api

import (
	"fmt"
	"strings"
)

// The reasons for a linked snapshot.
const (
	LinkOnset = "onset" // The minute around the start of a fault that began before its alert's window.
	LinkEnd   = "end"   // The minute around the end of one that outlasted that.
	// LinkOddest is for the sensors of an alert's turbine that stand out, among those that its rule does not save.
	LinkOddest = "oddest"
	// LinkRecorded is for a rule with "record if". No alert links to it.
	LinkRecorded = "recorded"
)

// Why a Link was left out.
const (
	OverBudget = "over_budget" // Its farm's Budget for the day had no room for it.
	TooMany    = "too_many"    // Only for a Look: its farm had just taken as many as it may.
)

// TestedValue is a value that a rule has tested, in its alert's unit.
type TestedValue struct {
	Time  Time  `json:"time"`
	Value Float `json:"value"`
}

// Link ties an alert to a snapshot that its farm has taken of its own accord. Other alerts may share that.
type Link struct {
	Reason string `json:"reason"` // "onset", "end" or "oddest".
	Time   Time   `json:"time"`   // The moment of interest.
	// ID is for every route under /alerts/{id}. It and Snapshot are empty if LeftOut says why there is none.
	ID       string `json:"id,omitempty"`
	Snapshot string `json:"snapshot,omitempty"`
	LeftOut  string `json:"left_out,omitempty"`
}

// Course is the whole story of an alert's fault. An alert whose window holds all of that has no span or points.
type Course struct {
	Alert Alert `json:"alert"`
	// Span is how much the farm has read: from the onset, or else the alert, up to the alert's end at most.
	Span *Span `json:"span,omitempty"`
	// Points has one for each step in which the rule tested a value, by rising time. Steps end at multiples of their length.
	Points      []CoursePoint `json:"points"`
	StepSeconds float64       `json:"step_s,omitempty"`
	// HoldsSeconds is how long a value counts for, when no other follows it.
	HoldsSeconds float64 `json:"holds_s,omitempty"`
	Limits       []Float `json:"limits,omitempty"` // Those of the alert's severity.
	// Oddest is set once the farm has come to the look at the other sensors of the alert's turbine.
	Oddest *Look `json:"oddest,omitempty"`
	// Snapshots has the record of each of the alert's links, and of Oddest, unless this machine lacks it.
	Snapshots []Alert `json:"snapshots"`
}

// Look is a farm's at the sensors of an alert's turbine that its rule does not save. If none is Odd, there is no snapshot.
type Look struct {
	Link
	Judged   int `json:"judged"`
	Odd      int `json:"odd"`      // Those of Judged that left their earlier range.
	Unjudged int `json:"unjudged"` // They had too few good samples.
	// Words says all of that.
	Words string `json:"words"`
}

// CoursePoint is the range of the values in one step. Time is that of the worst of them, or else of the first.
type CoursePoint struct {
	Time Time  `json:"time"`
	Low  Float `json:"low"`
	High Float `json:"high"`
}

// Budget is how much each farm may send of linked snapshots and courses, in a day of UTC.
type Budget struct {
	DailyMB int64 `json:"daily_mb"`
}

// What says which sort of snapshot it is: "snapshot by hand", or "linked snapshot of a fault's onset".
func (b *ByHand) What() string {
	switch b.Reason {
	case "":
		return "snapshot by hand"
	case LinkRecorded:
		return fmt.Sprint("recording of rule ", b.Rule)
	case LinkOddest:
		return "linked snapshot of the oddest sensors"
	}
	return "linked snapshot of a fault's " + b.Reason
}

// Words says what became of a link: its snapshot's id, or why it has none.
func (l Link) Words() string {
	if l.LeftOut != "" {
		return "left out, since the farm had used up its budget for the day"
	}
	return l.Snapshot
}

// Outcome gives, for example, "worst 80.1 °C, latest 79.6 °C". It is empty if the alert has neither.
func (a *Alert) Outcome() string {
	var parts []string
	if a.Worst != nil {
		if parts = append(parts, "worst "+a.ReadingOf(a.Worst.Value)); len(a.Unread) > 0 {
			parts[0] += " outside a gap in its input"
		}
	}
	if a.Latest != nil && a.Active {
		parts = append(parts, "latest "+a.ReadingOf(a.Latest.Value))
	}
	return strings.Join(parts, ", ")
}

// ReadingOf gives one of the alert's tested values with its unit.
func (a *Alert) ReadingOf(value Float) string {
	return strings.TrimSpace(fmt.Sprintf("%s %s", value, a.Unit))
}
