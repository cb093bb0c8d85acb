package record

import "github.com/windsnap/windsnap/api"

// Features is what the audit saw besides alerts and their records.
type Features struct {
	// Linked has headquarters' linked snapshots and recordings at the end.
	Linked []api.Alert
	// Courses has those of all alerts but the storm's, by id.
	Courses map[string]api.Course

	Deliveries []Delivery
	States     []State
	Reports    []Report
	Case       Case
}

// Delivery is one attempt at a webhook. Each rule has its own.
type Delivery struct {
	At        Time
	Rule      int
	ID, Event string
	Digest    string // Of its body.
	Signed    bool   // Rightly.
	Accepted  bool
	Count     int
	Alerts    []string
}

// State is a retained message that the MQTT broker took. A will counts too.
type State struct {
	At             Time
	Topic, Payload string
}

// Report is headquarters' about the farm.
type Report struct {
	At Time
	api.Farm
}

// Case is one that the audit fills while machines fail, and reads after the crash.
type Case struct {
	// Added has the alerts, and Attached the files' SHA-256 by name, that headquarters said it had taken.
	Added    []string
	Attached map[string]string

	Kept api.CaseDetail
	// Refusal has the words with which "windsnap verify" failed the export, if it did.
	Refusal string `json:",omitempty"`
	// ForgeryPassed says that it passed a copy with a changed page.
	ForgeryPassed bool `json:",omitempty"`
}
