package hook

import (
	"encoding/json"
	"errors"

	"github.com/windsnap/windsnap/api"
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
		isFirst = in.Value.Told == in.Value.Opened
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
