package api

// VerdictsRequest is an edit of a rule, to be tried on those of its alerts that have a verdict.
type VerdictsRequest struct {
	Text string `json:"text"`
}

// VerdictsTried is the answer to a VerdictsRequest.
type VerdictsTried struct {
	Summary string         `json:"summary"`
	Alerts  []VerdictTried `json:"alerts"` // Newest first.
}

// What an edit does to an alert, unless that is NotKnown.
const (
	Kept    = "kept"
	Dropped = "dropped"
)

// VerdictTried says whether an edit fires on what one alert saved.
type VerdictTried struct {
	Alert   string `json:"alert"`
	Time    Time   `json:"time"`
	Farm    int    `json:"farm"`
	Turbine int    `json:"turbine,omitempty"`
	Verdict string `json:"verdict"`
	Outcome string `json:"outcome"`
	Why     string `json:"why,omitempty"` // With NotKnown.
}
