package api

// Delivery is the body that headquarters posts to a Webhook.
type Delivery struct {
	ID    string `json:"id"`    // The same for every attempt.
	Event string `json:"event"` // HookAlertRaised or HookSnapshotSaved.
	Text  string `json:"text"`  // One line for a person, which ends in Link.
	Link  string `json:"link"`  // The page of the first of Alerts.
	// Count is how many alerts the message stands for, and Partial how many of their
	// saved snapshots are partial.
	Count   int `json:"count"`
	Partial int `json:"partial,omitempty"`
	// Alerts has up to 20 of them: the most severe first, and then the earliest.
	Alerts []Alert `json:"alerts"`
}
