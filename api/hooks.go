package api

// The events that a Webhook can take.
const (
	HookAlertRaised    = "alert_raised"
	HookAlertConfirmed = "alert_confirmed" // One that was provisional.
	HookAlertAcked     = "alert_acked"
	HookAlertWithdrawn = "alert_withdrawn"
	HookAlertCleared   = "alert_cleared"
	HookSnapshotSaved  = "snapshot_saved"
	HookAlertReviewed  = "alert_reviewed" // Its verdict was given, changed or taken back.
	HookLinkLost       = "link_lost"
	HookLinkRestored   = "link_restored"
	HookTest           = "test" // It is sent only when an admin asks.
)

// HookEvents lists the events that a Webhook can take.
func HookEvents() []string {
	return []string{HookAlertRaised, HookAlertConfirmed, HookAlertAcked, HookAlertWithdrawn, HookAlertCleared, HookSnapshotSaved, HookAlertReviewed, HookLinkLost, HookLinkRestored}
}

// The formats of a Webhook.
const (
	FormatJSON         = "json" // A Delivery.
	FormatSlack        = "slack"
	FormatTeams        = "teams"
	FormatMail         = "mail"
	FormatPagerDuty    = "pagerduty"
	FormatAlertmanager = "alertmanager"
	FormatMQTT         = "mqtt" // Each Delivery, and a retained TurbineState for each turbine.
)

// Webhook is an address to which headquarters sends events.
type Webhook struct {
	ID string `json:"id,omitempty"`
	// Name serves in place of ID. People who are not admins see it, when it fails.
	Name    string `json:"name,omitempty"`
	Version int    `json:"version,omitempty"` // It rises with each change.
	// URL is listed without its path or password, which often are secrets. For mail it is
	// the server's: smtp://USER:PASSWORD@HOST:PORT, or smtps://. For MQTT it is the broker's: mqtt:// or mqtts://.
	URL    string   `json:"url"`
	Format string   `json:"format,omitempty"`
	Events []string `json:"events,omitempty"`
	HookFilter
	Paging
	From  string   `json:"from,omitempty"` // For mail.
	To    []string `json:"to,omitempty"`
	Topic string   `json:"topic,omitempty"` // For MQTT: the start of each topic.
	// Headers go with each request. Their values are never shown again: a list has only HeaderNames.
	Headers     map[string]string `json:"headers,omitempty"`
	HeaderNames []string          `json:"header_names,omitempty"`
	// Secret signs each delivery of FormatJSON. It is shown once, when the webhook is added. For FormatPagerDuty it is the integration key.
	Secret string `json:"secret,omitempty"`
	// Failing is listed while messages are not being delivered.
	Failing []HookFailure `json:"failing,omitempty"`
}

// WebhookChange edits a Webhook, which keeps all that waits for it. A field that is left out stays as it is,
// and one that is empty is as for a new webhook.
type WebhookChange struct {
	// Version, if given, has the change refused if somebody else has made one since.
	Version   int       `json:"version,omitempty"`
	Name      *string   `json:"name,omitempty"`
	URL       *string   `json:"url,omitempty"`
	Format    *string   `json:"format,omitempty"`
	Events    *[]string `json:"events,omitempty"`
	Farms     *[]int    `json:"farms,omitempty"`
	Rules     *[]int    `json:"rules,omitempty"`
	Severity  *string   `json:"severity,omitempty"`
	IfUnacked *int      `json:"if_unacked_seconds,omitempty"`
	Repeat    *int      `json:"repeat_seconds,omitempty"`
	Hours     *string   `json:"hours,omitempty"`
	Zone      *string   `json:"zone,omitempty"`
	From      *string   `json:"from,omitempty"`
	To        *[]string `json:"to,omitempty"`
	Topic     *string   `json:"topic,omitempty"`
	// Headers sets those that it names. An empty value removes one.
	Headers map[string]string `json:"headers,omitempty"`
	Secret  *string           `json:"secret,omitempty"`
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

// The values of TurbineState.State, besides the severities.
const (
	StateOK        = "ok"
	StateUnwatched = "unwatched" // Nothing can ring there.
	StateUnknown   = "unknown"   // It may have alerts that the publisher lacks.
)

// TurbineState is what a webhook of FormatMQTT keeps at its broker, for each turbine and, with no Turbine, for each farm's own alerts.
type TurbineState struct {
	Farm    int    `json:"farm"`
	Turbine int    `json:"turbine,omitempty"`
	Name    string `json:"name,omitempty"`
	// State is the highest severity of Alerts. With none, it is StateOK, StateUnwatched or StateUnknown.
	State string `json:"state"`
	// Watched is as Farm.Alerting, whatever alerts there are.
	Watched string `json:"watched"`
	// Active counts the active alerts that are not shelved, and Unacked those of them that nobody has acknowledged.
	Active  int `json:"active"`
	Unacked int `json:"unacked"`
	Shelved int `json:"shelved"`
	// Alerts has up to 20 of the active ones: the most severe first, and then the earliest.
	Alerts []StateAlert `json:"alerts"`
}

// StateAlert is the part of an Alert that a TurbineState has.
type StateAlert struct {
	ID       string `json:"id"`
	Rule     int    `json:"rule"`
	RuleName string `json:"rule_name,omitempty"`
	Severity string `json:"severity"`
	Time     Time   `json:"time"`
	Reading  string `json:"reading"` // In words.
	Message  string `json:"message,omitempty"`
	Standing string `json:"standing,omitempty"`
	Acked    bool   `json:"acked"`
}
