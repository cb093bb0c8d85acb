package hook

import (
	"encoding/json"
	"errors"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A page may have waited long for its receiver. So before each attempt, it is asked again whether it should wake somebody now.

var errOffDuty = errors.New("it waits for the webhook's hours")

// isNeedless reports whether a message is a page that has been overtaken. One that must wait gives errOffDuty.
// What follows a needless one still goes, since an attempt that seemed to fail may have arrived.
func (c *Config) isNeedless(hook model.Webhook, message *post) (bool, error) {
	var m api.Delivery
	if !hook.Pages() || json.Unmarshal(message.Body, &m) != nil || m.Event != api.HookAlertRaised && m.Event != api.HookLinkLost {
		return false, nil
	}
	isFirst := !m.Reminder
	switch {
	case m.Incident.ID != "":
		in, err := index.Get[incident](c.Archive, (&incident{ID: m.Incident.ID}).key(hook))
		if in.Value == nil || in.Value.IsAcked {
			return err == nil, err
		}
		isFirst = staysOpen(hook) || in.Value.Told == in.Value.Opened // PagerDuty gets no reminders. A later page is for a new key.
	case m.Event == api.HookLinkLost:
		if since, err := index.Get[sample.Time](c.Archive, index.HookLinks.Key(uint64(m.Farm))); since.Value == nil {
			return err == nil, err
		}
	case message.Raised != nil: // Release 0.4.0 does not list them.
		if alerts, err := c.sort(message.Raised); err != nil || alerts.that(unanswered, endedUnseen) == nil {
			return err == nil, err
		}
	}
	switch {
	case !isFirst && m.Event == api.HookLinkLost && sample.Now()-message.At > max(hook.Repeat, refreshEvery): // A later one is waiting.
		return true, nil
	case hook.Hours.Has(sample.Now()):
		return false, nil
	case isFirst:
		return false, errOffDuty
	}
	return hook.Format != api.FormatAlertmanager, nil // Another reminder is due as the hours begin.
}

// dropUntried removes a pager's incident, with all its events, if it has been answered before any attempt to tell of it.
// That is known while its first is still an event, unless a restore has lost the attempt.
func (c *Config) dropUntried(b *archive.Batch, hookID string, first event) (bool, error) {
	if !first.Opens || first.At < c.Restored() {
		return false, nil
	}
	in, err := index.Get[incident](c.Archive, append(incidentsOf(hookID), first.Incident.ID...))
	if err != nil || in.Value != nil && !in.Value.IsAcked {
		return false, err
	}
	events, err := index.All[event](c.Archive, archive.Prefix(eventsOf(hookID)))
	b.If, b.Delete = append(b.If, in.Unchanged()), [][]byte{in.Key}
	for _, e := range events {
		if e.Value.Incident.ID == first.Incident.ID {
			b.Delete = append(b.Delete, e.Key)
		}
	}
	return true, err
}
