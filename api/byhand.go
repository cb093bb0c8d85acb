package api

// SnapshotRequest asks for a snapshot by hand.
type SnapshotRequest struct {
	// Key makes the request safe to repeat. The same request with the same key, from the same account and
	// to the same farm or to headquarters, gives the same snapshot. With no key, each request makes one.
	Key string `json:"key,omitempty"`
	// MoreOf is the id of an alert or a snapshot. The new snapshot has that one's sensors on the farm, and
	// those that Turbines and Sensors add. Its farm, time and window are the defaults.
	MoreOf   string `json:"more_of,omitempty"`
	Farm     int    `json:"farm,omitempty"`
	Turbines []int  `json:"turbines,omitempty"` // With none, the whole farm.
	// TurbineNames adds turbines as people write them: "HOT_T10", "T41" or "41".
	TurbineNames []string `json:"turbine_names,omitempty"`
	// Sensors is a list as in a rule: "gearbox temps, power". It defaults to everything if turbines
	// are named, and else to what an alert saves by default.
	Sensors    string  `json:"sensors,omitempty"`
	At         Time    `json:"at,omitempty"`    // The moment of interest. The default is now.
	AgoSeconds float64 `json:"ago_s,omitempty"` // In place of At, by the clock of the machine that is asked.
	// BeforeSeconds and AfterSeconds give the window around At. The default for each is 30.
	BeforeSeconds *float64 `json:"before_s,omitempty"`
	AfterSeconds  *float64 `json:"after_s,omitempty"`
	Note          string   `json:"note,omitempty"`
	DryRun        bool     `json:"dry_run,omitempty"` // Only say what it would hold and cost.
}

// SnapshotOrder is what a SnapshotRequest comes to.
type SnapshotOrder struct {
	// Alert has the snapshot's ids and state. A dry run has none.
	Alert  *Alert `json:"alert,omitempty"`
	Farm   int    `json:"farm"`
	Window Span   `json:"window"`
	// At is the moment of interest. Give it in the request that follows a dry run, to get the same window.
	At Time `json:"at"`
	// Cost is by the declared rates, and counts even what headquarters already has.
	Cost Cost `json:"cost"`
	// ReadySeconds estimates the time until it is saved. It is left out while the link is down.
	ReadySeconds float64 `json:"ready_s,omitempty"`
	// LogFrom is how far back the farm's log reaches, if that is known.
	LogFrom  Time     `json:"log_from,omitempty"`
	ReadBack string   `json:"read_back"`          // All of the above in plain words.
	Warnings []string `json:"warnings,omitempty"` // Why it may be partial or late, and what it leaves out.
}

// ByHand marks an Alert that is none, but stands for a snapshot that a person asked for.
// It has no rule, severity or value, and was never active. Raised is when they asked.
type ByHand struct {
	By       string `json:"by"`
	Note     string `json:"note,omitempty"`
	MoreOf   string `json:"more_of,omitempty"`
	Window   Span   `json:"window"`
	Turbines []int  `json:"turbines"`
	// Reason is set for a linked snapshot, as in Link. MoreOf is then the first of its alerts.
	Reason string `json:"reason,omitempty"`
	// Rule is the one that has recorded it, if Reason is "recorded". Note is then that rule's message, or else its name.
	Rule int `json:"rule,omitempty"`
	// Sensors are those for whose sake a linked snapshot was taken. It may have others too.
	Sensors []Key `json:"sensors,omitempty"`
}
