package hook

import (
	"errors"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// PagerDuty keeps an incident open until it is told otherwise, and a restore loses those since its backup. So each is
// named after its link or one of its alerts, and every name that may be lost is resolved. PagerDuty passes over one that is not open.

func staysOpen(hook model.Webhook) bool { return hook.Format == api.FormatPagerDuty }

func incidentID(hook model.Webhook, subject string, now sample.Time) string {
	if staysOpen(hook) {
		return subject
	}
	return fmt.Sprintf("%s-%d", subject, int64(now))
}

func linkSubject(farm int) string { return fmt.Sprint("link-", farm) }

func lostOf(hookID string) []byte { return index.HookLost.Named(hookID + "/") }

// mayBeLost reports whether an alert may have given its name to an incident that headquarters no longer has.
func mayBeLost(row *index.Row, restored sample.Time) bool {
	return row != nil && (row.Recovered || row.Alert.Raised < restored)
}

// CloseLost adds to a batch the resolution of what an alert may have opened before a restore, if it has ended.
func CloseLost(b *archive.Batch, to Audience, row *index.Row, restored sample.Time) {
	if !mayBeLost(row, restored) || row.View().Cleared == 0 {
		return
	}
	for _, hook := range to {
		if id := row.Alert.ID(); staysOpen(hook) && hook.Takes(&row.Alert) {
			incident{ID: id.String(), Farm: row.Alert.Farm, Alerts: []records.AlertID{id}}.noteLost(b, hook)
		}
	}
}

// CloseLostLink is CloseLost for a link of which headquarters knows nothing for a while.
func CloseLostLink(b *archive.Batch, to Audience, farm int) {
	for _, hook := range to {
		if staysOpen(hook) && slices.Contains(hook.Events, api.HookLinkLost) && hook.TakesFarm(farm) {
			incident{ID: linkSubject(farm), Farm: farm}.noteLost(b, hook)
		}
	}
}

func (in incident) noteLost(b *archive.Batch, hook model.Webhook) {
	index.Set(b, append(lostOf(hook.ID), in.ID...), in)
}

// resolveLost tells of one such name. It waits until nothing else does, so that a storm's delay no page.
func (c *Config) resolveLost(b *archive.Batch, hook model.Webhook) error {
	lost, err := index.First[incident](c.Archive, archive.Prefix(lostOf(hook.ID)))
	if lost.Value == nil {
		return err
	}
	waiting, eventErr := index.First[event](c.Archive, archive.Prefix(eventsOf(hook.ID)))
	next, postErr := index.Get[post](c.Archive, index.HookPosts.Named(hook.ID))
	known, err := index.Get[incident](c.Archive, lost.Value.key(hook))
	if err = errors.Join(eventErr, postErr, err); err != nil || waiting.Value != nil || next.Value != nil {
		return err
	}
	b.If, b.Delete = append(b.If, lost.Unchanged(), known.Unchanged()), append(b.Delete, lost.Key)
	if known.Value == nil {
		lost.Value.resolve(b, hook, sample.Now())
	}
	return nil
}

func (in incident) resolve(b *archive.Batch, hook model.Webhook, at sample.Time) {
	if in.Told = at; in.Alerts == nil {
		in.tell(b, hook, api.HookLinkRestored, nil)
		return
	}
	in.tell(b, hook, api.HookAlertCleared, in.Alerts[:1])
}

// freeName resolves what may be open under a new incident's name, since to trigger that again would wake nobody.
// The new one takes over its alerts.
func (c *Config) freeName(b *archive.Batch, hook model.Webhook, in *incident, now sample.Time) error {
	old, oldErr := index.Get[incident](c.Archive, in.key(hook))
	first, err := index.GetRow(c.Archive, in.Alerts[0])
	if old.Value != nil || mayBeLost(first.Value, c.Restored()) {
		in.resolve(b, hook, now-1)
	}
	if b.If = append(b.If, old.Unchanged()); old.Value != nil {
		in.Alerts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(in.Alerts, old.Value.Alerts))))
		in.Severity = max(in.Severity, old.Value.Severity)
	}
	return errors.Join(oldErr, err)
}
