package api

// ApplyRequest puts some rules in force by name. All of its changes are made, or none.
type ApplyRequest struct {
	Rules []NamedRule `json:"rules"`
	// Prune removes every other rule.
	Prune bool `json:"prune,omitempty"`
	// Confirm accepts new texts that may not mean what was meant.
	Confirm bool `json:"confirm,omitempty"`
	// DryRun gives the answer, and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// NamedRule is how the rule of one name should be.
type NamedRule struct {
	Name  string `json:"name"`
	Text  string `json:"text"`
	Trial bool   `json:"trial,omitempty"`
	// NewName, if set, is what the rule is called from now on.
	NewName string `json:"new_name,omitempty"`
	// Version, if set, refuses a change unless the rule is still in force at that version.
	Version int `json:"version,omitempty"`
	// Source, such as a file and a line, is only for messages.
	Source string `json:"source,omitempty"`
}

// Applied is what an ApplyRequest changed.
type Applied struct {
	Changes   []RuleChange `json:"changes"`
	Unchanged int          `json:"unchanged"`
	// Others counts the rules that stay in force, though the request lacks them.
	Others int `json:"others"`
}
