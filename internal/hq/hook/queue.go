// Package hook tells other systems of alerts and saved snapshots, by webhook.
//
// An event is queued in the same batch as the change that it tells of. The leader
// gathers a webhook's events into one message, stores that, and posts it until it is
// accepted. So a failover loses nothing, and a repeat has the same id and bytes.
package hook

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
)

// event is some alerts to which one thing happened at once.
type event struct {
	Type   string
	At     sample.Time
	Alerts []records.AlertID
}

func eventsOf(hookID string) []byte { return index.HookEvents.Named(hookID + "/") }

// QueueRaised adds to a batch the event for new alerts.
func QueueRaised(b *archive.Batch, policy web.Policy, rows []*index.Row) {
	queue(b, policy, api.HookAlertRaised, rows, func(*index.Row) bool { return true })
}

// QueueSaved adds to a batch the event for rows with a new revision. Only an alert's
// first record and its complete one are news.
func QueueSaved(b *archive.Batch, policy web.Policy, rows []*index.Row) {
	queue(b, policy, api.HookSnapshotSaved, rows, func(row *index.Row) bool {
		return len(row.Revisions) == 1 || row.Latest().State == records.Complete
	})
}

func queue(b *archive.Batch, policy web.Policy, kind string, rows []*index.Row, news func(*index.Row) bool) {
	if len(policy.Webhooks) == 0 {
		return
	}
	e := event{Type: kind, At: sample.Now()}
	for _, row := range rows {
		if !row.Alert.Shelved && news(row) {
			e.Alerts = append(e.Alerts, row.Alert.ID())
		}
	}
	for _, hook := range policy.Webhooks {
		if len(e.Alerts) > 0 && slices.Contains(hook.Events, kind) {
			index.Set(b, append(eventsOf(hook.ID), index.HookEvents.Named(kind, uint64(e.At), uint64(e.Alerts[0]))...), e)
		}
	}
}

// Forget adds to a batch the deletion of all that waits for webhooks that a new policy removes.
func Forget(b *archive.Batch, before, after web.Policy) {
	for _, hook := range before.Webhooks {
		if !slices.ContainsFunc(after.Webhooks, func(w web.Webhook) bool { return w.ID == hook.ID }) {
			b.Clear = append(b.Clear, archive.Prefix(eventsOf(hook.ID)))
			b.Delete = append(b.Delete, index.HookPosts.Named(hook.ID))
		}
	}
}
