package model

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
)

// Policy is headquarters' own settings, which don't go to the farms.
type Policy struct {
	Version       int
	Webhooks      []Webhook
	Provider      *access.Provider `cbor:",omitempty"`
	RetentionDays int              // Zero keeps snapshots for ever.
	TrendsKept    *int             `cbor:",omitempty"`
	// BudgetMB, if set, replaces records.DefaultBudget. Each farm is told of it.
	BudgetMB *int64 `cbor:",omitempty"`
	// Stopped has the days for which snapshots and trends were kept until a restore. Each is zero once an admin has set it again.
	Stopped struct{ Snapshots, Trends int } `cbor:",omitzero"`
	// Changed says when each part was last set or removed. Headquarters fills it in.
	Changed map[string]sample.Time `cbor:",omitempty"`
}

// TrendDays says for how long trends are kept. Zero is for ever.
func (p Policy) TrendDays() int {
	if p.TrendsKept == nil {
		return 731
	}
	return *p.TrendsKept
}

// Webhook is an address to which headquarters sends events, as in api.Webhook.
type Webhook struct {
	ID, URL, Secret string
	Events          []string
	// Key signs deliveries. Without one, the bytes of Secret do.
	Key      []byte        `cbor:",omitempty"`
	Format   string        `cbor:",omitempty"` // Empty means api.FormatJSON.
	Farms    []int         `cbor:",omitempty"`
	Rules    []int         `cbor:",omitempty"`
	Severity plan.Severity `cbor:",omitempty"`
	From     string        `cbor:",omitempty"`
	To       []string      `cbor:",omitempty"`

	IfUnacked, Repeat sample.Time `cbor:",omitempty"`
	Hours             Hours       `cbor:",omitzero"`
}

// IsPager reports whether its receiver keeps incidents.
func (w *Webhook) IsPager() bool {
	return w.Format == api.FormatPagerDuty || w.Format == api.FormatAlertmanager
}

// Pages reports whether it is told only of what still needs somebody.
func (w *Webhook) Pages() bool {
	return w.IsPager() || w.IfUnacked > 0 || w.Repeat > 0 || w.Hours != Hours{}
}

// Hears lists the events that are sent. Whoever is told of an alert is told of its withdrawal.
func (w *Webhook) Hears() (events []string) {
	if w.Pages() {
		if slices.Contains(w.Events, api.HookAlertRaised) {
			events = []string{api.HookAlertRaised, api.HookAlertAcked, api.HookAlertWithdrawn, api.HookAlertCleared}
		}
		if slices.Contains(w.Events, api.HookLinkLost) {
			events = append(events, api.HookLinkLost, api.HookLinkRestored)
		}
		return events
	}
	tellsOfAlert := func(event string) bool {
		return event == api.HookAlertRaised || event == api.HookAlertConfirmed || event == api.HookSnapshotSaved
	}
	if slices.ContainsFunc(w.Events, tellsOfAlert) && !slices.Contains(w.Events, api.HookAlertWithdrawn) {
		return append(slices.Clip(w.Events), api.HookAlertWithdrawn)
	}
	return w.Events
}

// Undelivered says that a webhook's messages are not reaching its receiver, or some of its recipients.
type Undelivered struct {
	Webhook string
	To      []string
	Since   sample.Time
	Reason  string
}
