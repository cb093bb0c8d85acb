package api

// The events that a Webhook can take.
const (
	HookAlertRaised    = "alert_raised"
	HookAlertConfirmed = "alert_confirmed" // One that was provisional.
	HookAlertAcked     = "alert_acked"
	HookAlertWithdrawn = "alert_withdrawn"
	HookAlertCleared   = "alert_cleared"
	HookSnapshotSaved  = "snapshot_saved"
	HookLinkLost       = "link_lost"
	HookLinkRestored   = "link_restored"
	HookTest           = "test" // It is sent only when an admin asks.
)

// HookEvents lists the events that a Webhook can take.
func HookEvents() []string {
	return []string{HookAlertRaised, HookAlertConfirmed, HookAlertAcked, HookAlertWithdrawn, HookAlertCleared, HookSnapshotSaved, HookLinkLost, HookLinkRestored}
}

// The formats of a Webhook.
const (
	FormatJSON         = "json" // A Delivery.
	FormatSlack        = "slack"
	FormatTeams        = "teams"
	FormatMail         = "mail"
	FormatPagerDuty    = "pagerduty"
	FormatAlertmanager = "alertmanager"
)

// Webhook is an address to which headquarters sends events.
type Webhook struct {
	ID string `json:"id,omitempty"`
	// URL is listed without its path or password, which often are secrets. For mail it is
	// the server's: smtp://USER:PASSWORD@HOST:PORT, or smtps://.
	URL    string   `json:"url"`
	Format string   `json:"format,omitempty"`
	Events []string `json:"events,omitempty"`
	HookFilter
	Paging
	From string   `json:"from,omitempty"` // For mail.
	To   []string `json:"to,omitempty"`
	// Secret signs each delivery of FormatJSON. It is shown once, when the webhook is added. For FormatPagerDuty it is the integration key.
	Secret string `json:"secret,omitempty"`
	// Failing is listed while messages are not being delivered.
	Failing []HookFailure `json:"failing,omitempty"`
}

// HookFailure says since when, and why, a Webhook's messages have not been delivered.
type HookFailure struct {
	To     []string `json:"to,omitempty"` // For mail.
	Since  Time     `json:"since"`
	Reason string   `json:"reason"`
}

// HookFilter narrows what a Webhook is told of. A field that is zero selects all.
type HookFilter struct {
	Farms    []int  `json:"farms,omitempty"`
	Rules    []int  `json:"rules,omitempty"`
	Severity string `json:"severity,omitempty"` // The lowest.
}

// Paging has a Webhook told only of what still needs somebody.
type Paging struct {
	// IfUnacked is how long an alert must have gone unacknowledged, or a link stayed lost.
	IfUnacked int `json:"if_unacked_seconds,omitempty"`
	// Repeat is the time between reminders.
	Repeat int `json:"repeat_seconds,omitempty"`
	// Hours, such as "18:00-06:00", are by the clocks of Zone, such as "Europe/Berlin".
	Hours string `json:"hours,omitempty"`
	Zone  string `json:"zone,omitempty"`
}

// Incident is what a pager knows some alerts of one farm by, or the loss of its link.
type Incident struct {
	ID       string `json:"id"`
	Farm     int    `json:"farm"`
	Severity string `json:"severity"`
}

// Delivery is the body that headquarters posts to a Webhook.
type Delivery struct {
	ID    string `json:"id"`             // The same for every attempt.
	Event string `json:"event"`          // One of HookEvents.
	Text  string `json:"text"`           // One line for a person, which ends in Link.
	Link  string `json:"link"`           // The page of the first of Alerts, or of the fleet.
	Farm  int    `json:"farm,omitempty"` // Whose link was lost or restored.
	// MayBeRepeat says that headquarters was restored, and may have told of these alerts under another ID.
	MayBeRepeat bool `json:"may_be_repeat,omitempty"`
	// Reminder says that the webhook has been told of this before.
	Reminder bool     `json:"reminder,omitempty"`
	Incident Incident `json:"incident,omitzero"` // Only for a pager's format.
	// Count is how many alerts the message stands for, and Partial how many of their
	// saved snapshots are partial.
	Count   int `json:"count"`
	Partial int `json:"partial,omitempty"`
	// Alerts has up to 20 of them: the most severe first, and then the earliest.
	Alerts []Alert `json:"alerts"`
}
