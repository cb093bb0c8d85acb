package api

// The limits of a case.
const (
	MaxCaseAlerts    = 1000 // That people add, that one answer lists, and that one export has.
	MaxCaseFiles     = 50
	MaxFileBytes     = 25_000_000
	MaxCaseFileBytes = 250_000_000 // All of its files together.
)

// Case keeps one problem of one farm together.
type Case struct {
	ID        string `json:"id"`
	Farm      int    `json:"farm"`
	Title     string `json:"title"`
	Cause     string `json:"cause,omitempty"`
	WorkOrder string `json:"work_order,omitempty"`
	Note      string `json:"note,omitempty"` // Private: only a full export has it.
	Version   int    `json:"version"`        // Rises when one of those four texts changes.
	// Hold keeps retention from its alerts, their linked snapshots, those taken as more of any of them, and its files.
	Hold bool `json:"hold"`
	// Follow takes in the alerts that come after one of its own, on the same turbine and rule. They still ring.
	Follow bool `json:"follow"`
	Closed bool `json:"closed"`

	Count    int   `json:"count"`          // Of its alerts.
	More     bool  `json:"more,omitempty"` // It has taken in more than are counted.
	First    Time  `json:"first,omitempty"`
	Last     Time  `json:"last,omitempty"`
	Turbines []int `json:"turbines"`
	// Matches has those of a search's alerts that are in it.
	Matches []string   `json:"matches,omitempty"`
	Files   []CaseFile `json:"files"`

	OpenedBy  string `json:"opened_by"`
	Opened    Time   `json:"opened"`
	ChangedBy string `json:"changed_by"`
	Changed   Time   `json:"changed"`
}

// CaseFile is another recorder's file, kept as it came.
type CaseFile struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	By     string `json:"by"`
	At     Time   `json:"at"`
}

// CasePage is part of a search's result, with the last to be changed first.
type CasePage struct {
	Cases []Case `json:"cases"`
	Next  string `json:"next,omitempty"` // Pass as "page" for the rest.
}

// CaseDetail is a case with what is in it.
type CaseDetail struct {
	Case
	Alerts []Alert `json:"alerts"` // Oldest first.
	// TakenIn names those of Alerts that nobody has added.
	TakenIn []string `json:"taken_in"`
	// Snapshots has their linked snapshots, and those that people have taken as more of any of these.
	Snapshots []Alert `json:"snapshots"`
	// Gone names the alerts that were added, and that headquarters no longer has.
	Gone []string `json:"gone"`
}

// CaseRequest opens a case, or changes the fields that are set.
type CaseRequest struct {
	// Farm is needed to open a case with no alert, unless there is only one.
	Farm      int     `json:"farm,omitempty"`
	Title     *string `json:"title,omitempty"`
	Cause     *string `json:"cause,omitempty"`
	WorkOrder *string `json:"work_order,omitempty"`
	Note      *string `json:"note,omitempty"`
	Hold      *bool   `json:"hold,omitempty"` // True for a new case, unless it is set.
	Follow    *bool   `json:"follow,omitempty"`
	Closed    *bool   `json:"closed,omitempty"` // Closing ends Follow.
	// Add and Remove name alerts, or snapshots for all their alerts.
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
	// Version, if set, refuses to change a text unless the case has that version.
	Version int `json:"version,omitempty"`
	// Key makes a repeat of an account's request open no second case.
	Key string `json:"key,omitempty"`
}

// Attachment is a file for a case.
type Attachment struct {
	Name string `json:"name"`
	Data []byte `json:"data"`
}

// FleetCertificate is what signed exports are checked against. It is public.
type FleetCertificate struct {
	PEM    string `json:"pem"`
	SHA256 string `json:"sha256"`
}
