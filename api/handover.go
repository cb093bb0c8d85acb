package api

// The values of Outage.Level, from the worst.
const (
	OutageStopped = "stopped" // Nothing alerts there.
	OutageDoubt   = "doubt"   // Alerts may be missing or late.
	OutageWarning = "warning" // Alerts are raised as usual.
)

// Outage is one thing that is wrong in the fleet, and what to do about it.
type Outage struct {
	Farm    int    `json:"farm,omitempty"` // Zero for headquarters.
	Machine string `json:"machine,omitempty"`
	Level   string `json:"level"`
	Title   string `json:"title"` // A few words, the same for all of its kind.
	What    string `json:"what"`
	Next    string `json:"next"` // What to do.
	Since   Time   `json:"since,omitempty"`
}

// Handover is what somebody who takes over a shift must know. Its lists have the worst first.
type Handover struct {
	Now     Time     `json:"now"`
	Outages []Outage `json:"outages"`
	// Active has the active alerts that ring, and Shelved those that don't.
	Active  []AlertGroup `json:"active"`
	Shelved []AlertGroup `json:"shelved"`
	// Missed has the alerts that began, ended or arrived from MissedSince on, that have ended with nobody's acknowledgement, and were not shelved or withdrawn.
	Missed      []AlertGroup `json:"missed"`
	MissedSince Time         `json:"missed_since"`
	// MoreMissed lists the farms that have had over 10,000 such ends. Only the latest of theirs are counted.
	MoreMissed []int       `json:"more_missed,omitempty"`
	Shelves    []Shelf     `json:"shelves"`
	Unwatched  []Unwatched `json:"unwatched"`
}

// AlertGroup is some alerts of one rule and severity on one farm.
type AlertGroup struct {
	Count       int   `json:"count"`
	Unacked     int   `json:"unacked"`
	Provisional int   `json:"provisional,omitempty"`
	Turbines    []int `json:"turbines,omitempty"`
	Since       Time  `json:"since"` // The time of the earliest.
	// First is the earliest.
	First Alert `json:"first"`
	// Note is the latest that anybody has written on one of them.
	Note *Note `json:"note,omitempty"`
}

// Unwatched is where a fault would not ring, and why.
type Unwatched struct {
	Farm     int   `json:"farm,omitempty"`     // Zero for every farm.
	Turbines []int `json:"turbines,omitempty"` // None for all of the farm's.
	// Rules are those that don't watch there, or do only in part. With none, no rule does.
	Rules  []RuleName `json:"rules,omitempty"`
	Reason string     `json:"reason"`
}

// RuleName names a rule.
type RuleName struct {
	ID   int    `json:"id"`
	Name string `json:"name"`
}
