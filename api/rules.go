package api

// The outcomes of checking a rule.
const (
	OK   = "ok"
	Ask  = "ask" // It may not mean what was meant: adding it needs Confirm.
	Stop = "stop"
)

// CheckRequest asks what a rule's text means.
type CheckRequest struct {
	Text string `json:"text"`
	// Cursor, if set, asks for completions there. Like every position in a rule's
	// text, it counts UTF-16 code units from 0, as a browser does.
	Cursor *int `json:"cursor,omitempty"`
}

// Check is what a rule's text means, or what is wrong with it.
type Check struct {
	Outcome     string       `json:"outcome"`
	Tidy        string       `json:"tidy,omitempty"` // The same for rules that mean the same.
	Message     string       `json:"message,omitempty"`
	ReadBack    string       `json:"read_back,omitempty"`
	Notes       []string     `json:"notes,omitempty"`
	Spot        *Spot        `json:"spot,omitempty"`
	Fix         string       `json:"fix,omitempty"`    // The whole rule, corrected.
	Marked      string       `json:"marked,omitempty"` // The line with Spot, and carets under it.
	Cost        *Cost        `json:"cost,omitempty"`
	Completions []Completion `json:"completions,omitempty"`
	Starters    []Starter    `json:"starters,omitempty"` // Only for an empty text.
}

// LimitRequest asks what some rules' texts would be with another limit. From and To are typed as in a rule, perhaps with a unit.
type LimitRequest struct {
	Texts []string `json:"texts"`
	// Names, if given, are those of the same rules.
	Names []string `json:"names,omitempty"`
	From  string   `json:"from"`
	To    string   `json:"to"`
}

// NewLimit is one of those texts, which is unchanged if it has no such limit.
type NewLimit struct {
	Text string `json:"text"`
	Name string `json:"name,omitempty"` // With the new limit, if it told the old one.
	Unit string `json:"unit"`           // That in which its old limit is the one asked for. Several have commas between.
	// Sorts says what kind of limit each changed one is, such as "below, in °C" or "compare with farm, above, in °C".
	Sorts []string `json:"sorts,omitempty"`
}

// Starter is a rule to begin from, which suits the site's catalogue.
type Starter struct {
	Name string `json:"name"`
	Text string `json:"text"`
}

// Spot is a part of a rule's text, from Start up to but not including End.
type Spot struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

// Cost is the size of one alert's snapshot.
type Cost struct {
	Sensors int   `json:"sensors"`
	Farms   int   `json:"farms"`
	Samples int64 `json:"samples"`
	Bytes   int64 `json:"bytes"`
	// LinkSeconds is how long the farm with most to send needs a 4 Mbps link.
	LinkSeconds float64 `json:"link_seconds"`
}

// Completion is text that could replace Spot.
type Completion struct {
	Spot
	Text   string `json:"text"`
	Detail string `json:"detail,omitempty"`
}

// RuleRequest adds a rule or changes one. In a change, what is left out stays.
type RuleRequest struct {
	Name    string `json:"name,omitempty"`
	Text    string `json:"text,omitempty"`
	Trial   *bool  `json:"trial,omitempty"` // Count what it would raise, and raise nothing.
	Confirm bool   `json:"confirm,omitempty"`
	// Version, if set, refuses the change unless the rule is still at that version.
	Version int `json:"version,omitempty"`
	// DryRun gives the answer, and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// Rule is one version of a rule.
type Rule struct {
	ID      int    `json:"id"`
	Version int    `json:"version"`
	Name    string `json:"name"`
	Text    string `json:"text"`
	Trial   bool   `json:"trial,omitempty"`
	Catalog int    `json:"catalog"` // The catalogue version that it was checked against.
	// Records says that it is a "record if", which raises no alert. On trial, it counts the times that its test is met.
	Records bool `json:"records,omitempty"`
	// Test is the short-lived rule of a test alert.
	Test bool `json:"test,omitempty"`
	// Unchanged answers a request to add or change a rule that was so already.
	Unchanged bool `json:"unchanged,omitempty"`
	Removed   bool `json:"removed,omitempty"`
	// EndsAlerts answers a change of the rule's condition or trial: so many are active, and it ends them. It counts to 10,000.
	EndsAlerts int `json:"ends_alerts,omitempty"`
	// WaitingFarms have not yet reported running this version or, if it is Removed, stopping.
	// It is given when rules are fetched.
	WaitingFarms []int `json:"waiting_farms,omitempty"`
	// Check is given when one rule is fetched, added or changed.
	Check *Check `json:"check,omitempty"`
	// Coverage is given for a rule that is in force.
	Coverage *Coverage `json:"coverage,omitempty"`
}

// Coverage is what a rule is watching now.
type Coverage struct {
	Summary   string `json:"summary"` // "watching 1,251 of 1,260 turbines"
	Turbines  int    `json:"turbines"`
	Watched   int    `json:"watched"`
	Partly    int    `json:"partly,omitempty"`     // How many of those have some sensors with no value.
	WouldFire int    `json:"would_fire,omitempty"` // Alerts counted in trial.
	// Uncounted lists the farms whose count of a trial is missing or old. With any, WouldFire is only a lower bound.
	Uncounted []int          `json:"uncounted_farms,omitempty"`
	Farms     []FarmCoverage `json:"farms"`
}

// FarmCoverage is what a rule is watching on one farm.
type FarmCoverage struct {
	Farm      int  `json:"farm"`
	Version   int  `json:"version"` // That the farm last reported running; zero for none.
	Since     Time `json:"since,omitempty"`
	Turbines  int  `json:"turbines"`
	Watched   int  `json:"watched"`
	WouldFire int  `json:"would_fire,omitempty"`
	// Recorded counts the snapshots that a rule with "record if" has taken, and LeftOut those for which the Budget had no room.
	Recorded int     `json:"recorded,omitempty"`
	LeftOut  int     `json:"left_out,omitempty"`
	Blind    []Blind `json:"blind,omitempty"`
	// Partly lists those of the watched turbines on which some of the rule's sensors have no value.
	Partly []Blind `json:"partly,omitempty"`
	// Shelved lists the turbines on which a shelf keeps the rule from ringing now.
	Shelved []int `json:"shelved,omitempty"`
	// Unsure lists those of the watched turbines for which a value may be out of date or misread.
	Unsure []UnsureInput `json:"unsure,omitempty"`
	// Unjudged is when the rule may lack alerts, because a budget or a limit was reached, or an upgrade from 0.1.0 began its wait again.
	Unjudged []Span `json:"unjudged,omitempty"`
	// LostDisks is when alerts may have been raised, and lost with every disk that had them. Unjudged has the parts that no other edge judged.
	LostDisks []Span `json:"lost_disks,omitempty"`
	// Predated is set if samples came after the rule's condition began that are dated before it, and so were not judged.
	Predated *Predated `json:"predated,omitempty"`
	// Ambiguous lists samples that fit both sides of a clock's step, or that a slow clock may have put out of step with the rule's other inputs. The rule may lack alerts that depend on them.
	Ambiguous []Ambiguous `json:"ambiguous,omitempty"`
	// Stale says that the link is down or behind, so this is what the farm last reported.
	Stale bool `json:"stale,omitempty"`
}

// Ambiguous gives the times at which a rule has judged samples that may have been taken earlier or later than they are dated, and their turbines.
type Ambiguous struct {
	Span
	Turbines []int `json:"turbines"`
}

// Predated gives the times and turbines of samples that a rule has not judged, since they are dated before it.
// They were delayed, or their clocks are slow: then they may have been taken while it ran.
type Predated struct {
	Span
	Turbines []int `json:"turbines"`
}

// Blind lists turbines that a rule is not watching, and why.
type Blind struct {
	Reason   string `json:"reason"`
	Turbines []int  `json:"turbines"`
}

// Activity says how much each rule in force has alerted. Withdrawn alerts are left out, and shelved ones counted.
type Activity struct {
	// Since is a week ago, or later if the week had over 200,000 alerts.
	Since Time           `json:"since"`
	Rules []RuleActivity `json:"rules"` // The noisiest first.
}

// RuleActivity counts one rule's alerts, of all its versions.
type RuleActivity struct {
	Rule        int         `json:"rule"`
	Alerts      int         `json:"alerts"`
	Noisiest    *PlaceCount `json:"noisiest,omitempty"`     // Where most of them were.
	Active      int         `json:"active"`                 // Now, however old.
	ActiveSince Time        `json:"active_since,omitempty"` // The time of the oldest of those.
	Recordings  int         `json:"recordings,omitempty"`   // In the same time as Alerts, if the rule records.
}

// PlaceCount is a number of alerts on a turbine, or about a farm or its feeders.
type PlaceCount struct {
	Farm    int `json:"farm"`
	Turbine int `json:"turbine,omitempty"`
	Alerts  int `json:"alerts"`
}

// RuleChange is one entry of a rule's history.
type RuleChange struct {
	Rule
	What string `json:"what"` // "added", "changed", "removed", "restored" or "rechecked".
	By   string `json:"by"`
	At   Time   `json:"at"`
}

// Probe is the current value at one step of a running rule.
type Probe struct {
	Step string `json:"step"`
	Key
	SensorName string `json:"sensor_name,omitempty"`
	Time       Time   `json:"time,omitempty"`
	Value      Float  `json:"value"` // NaN when unknown.
	Note       string `json:"note,omitempty"`
}
