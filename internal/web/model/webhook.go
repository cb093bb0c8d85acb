package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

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

	// These are from 0.6.0 on.
	Name, Topic string            `cbor:",omitempty"`
	Headers     map[string]string `cbor:",omitempty"`
	Edits       int               `cbor:",omitempty"` // How often an admin has changed it.
	// Lanes has the number of each recipient's queue, once To has been changed. See LaneNumbers.
	Lanes []int `cbor:",omitempty"`

	// These are from 0.7.0 on, and it goes on as before if an earlier release loses them.
	// Unpaged has the events that it had before an edit made it page.
	Unpaged []string `cbor:",omitempty"`
	// GuardsMail says that mail needs a trusted certificate to leave the private network. An address from an earlier release, or a farm's, may have no such server.
	GuardsMail bool `cbor:",omitempty"`
	// Since is when it was added, or its receiver, events or filter last changed. It may not have been told of what came before.
	Since sample.Time `cbor:",omitempty"`
}

// NeedsRelease6 reports whether an earlier release would lose a part of it.
func (w *Webhook) NeedsRelease6() bool {
	return w.Name != "" || w.Topic != "" || w.Headers != nil || w.Edits > 0 || slices.Contains(w.Events, api.HookAlertReviewed)
}

// Label is what people who are not admins know it by, so it has nothing of the address.
func (w *Webhook) Label() string {
	if w.Name != "" {
		return fmt.Sprintf("%q", w.Name)
	}
	return fmt.Sprintf("%s (%s)", w.ID, cmp.Or(w.Format, api.FormatJSON))
}

// Takes reports whether its filter lets an alert through.
func (w *Webhook) Takes(a *records.Alert) bool {
	return a.ByHand == nil && w.TakesFarm(a.Farm) && w.TakesRule(a.Rule) && a.Severity >= w.Severity
}

// TakesAs reports whether it has the same filter as another, and the same events that open an incident.
func (w *Webhook) TakesAs(o *Webhook) bool {
	agree := func(event string) bool { return slices.Contains(w.Events, event) == slices.Contains(o.Events, event) }
	return slices.Equal(w.Farms, o.Farms) && slices.Equal(w.Rules, o.Rules) && w.Severity == o.Severity && agree(api.HookAlertRaised) && agree(api.HookLinkLost)
}

// Announces reports whether it is told that an alert is raised.
func (w *Webhook) Announces(a *records.Alert) bool {
	return slices.Contains(w.Events, api.HookAlertRaised) && w.Takes(a)
}

// AnnouncesLink reports whether it is told that a farm's link is lost.
func (w *Webhook) AnnouncesLink(farm int) bool {
	return slices.Contains(w.Events, api.HookLinkLost) && w.TakesFarm(farm)
}

// TakesFarm reports whether its filter has a farm.
func (w *Webhook) TakesFarm(id int) bool { return len(w.Farms) == 0 || slices.Contains(w.Farms, id) }

// TakesRule reports whether its filter has a rule.
func (w *Webhook) TakesRule(id int) bool { return len(w.Rules) == 0 || slices.Contains(w.Rules, id) }

// GoesAs reports whether its messages go to the same place as another's, and in the same way.
func (w *Webhook) GoesAs(o *Webhook) bool {
	return w.URL == o.URL && w.Format == o.Format && w.Secret == o.Secret && w.Topic == o.Topic && w.From == o.From &&
		slices.Equal(w.To, o.To) && maps.Equal(w.Headers, o.Headers) && w.Hours == o.Hours
}

// LaneNumbers numbers its queues: one for each recipient of mail, or else only one. Zero is the webhook's own.
func (w *Webhook) LaneNumbers() []int {
	if w.Lanes != nil {
		return w.Lanes
	}
	numbers := make([]int, max(len(w.To), 1))
	for i := 0; len(numbers) > 1 && i < len(numbers); i++ {
		numbers[i] = i + 1
	}
	return numbers
}

// KeepLanes gives each recipient the queue that they had before an edit. A new one takes over that of one who has gone, since
// that is how a wrong address is mended.
func (w *Webhook) KeepLanes(old *Webhook) {
	had, now := old.LaneNumbers(), make([]int, max(len(w.To), 1))
	free, highest := slices.Clone(had), slices.Max(had)
	var newcomers []int
	for i := range now {
		at := -1
		if w.To != nil {
			at = slices.Index(old.To, w.To[i])
		}
		if at < 0 || !slices.Contains(free, had[at]) {
			newcomers = append(newcomers, i)
			continue
		}
		now[i], free = had[at], slices.DeleteFunc(free, func(n int) bool { return n == had[at] })
	}
	for k, i := range newcomers {
		if now[i] = highest + 1 + k; k < len(free) {
			now[i] = free[k]
		}
	}
	if w.Lanes = nil; !slices.Equal(w.LaneNumbers(), now) {
		w.Lanes = now
	}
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
	Reason  string // Only for admins.
	Label   string
	Farms   []int // Those whose alerts it takes, or none for all.
	Rules   []int // Likewise.
}

// PassingFailure is how long a receiver may fail before that is a problem.
const PassingFailure = 10 * sample.Second

// Lasting returns one failure of each webhook that has had one for PassingFailure.
func Lasting(all []Undelivered, now sample.Time) []Undelivered {
	lasting := slices.DeleteFunc(slices.Clone(all), func(u Undelivered) bool { return now-u.Since < PassingFailure })
	return slices.CompactFunc(lasting, func(a, b Undelivered) bool { return a.Webhook == b.Webhook })
}
