package hook

import (
	"errors"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/model"
)

// An edit keeps a webhook's id, and so its queues. Their messages are stored in no format, and go wherever the webhook
// then points. This file has what else must follow from an edit.

// noteEdits adds to a batch the end of each edited webhook's pauses, and has one that pages look again at what needs somebody.
func noteEdits(from *archive.Archive, b *archive.Batch, before, after model.Policy) error {
	for _, hook := range after.Webhooks {
		i := slices.IndexFunc(before.Webhooks, func(w model.Webhook) bool { return w.ID == hook.ID })
		if i < 0 || before.Webhooks[i].Edits == hook.Edits {
			continue
		}
		old := before.Webhooks[i]
		oldQueues := queuesOf(old)
		for _, queue := range queuesOf(hook) {
			if !slices.ContainsFunc(oldQueues, func(q model.Webhook) bool { return q.ID == queue.ID && q.GoesAs(&queue) }) {
				b.Delete = append(b.Delete, failureKey(queue.ID), failureKey(statesOf(queue.ID)))
			}
		}
		if !hook.Pages() {
			continue
		}
		earlier, err := index.Get[takeover](from, takeoverKey(hook.ID))
		if err != nil {
			return err
		}
		note := takeover{At: sample.Now(), IsEdit: true, HasMoved: hook.IsPager() && (old.URL != hook.URL || old.Secret != hook.Secret)}
		if e := earlier.Value; e != nil {
			note.IsEdit, note.HasMoved = e.IsEdit, note.HasMoved || e.HasMoved
		}
		b.If = append(b.If, earlier.Unchanged())
		index.Set(b, earlier.Key, note)
	}
	return nil
}

// reschedule makes a wait as long as the webhook now says.
func reschedule(b *archive.Batch, hook model.Webhook, stored index.Record[event]) {
	e := *stored.Value
	if due := e.Came + hook.IfUnacked; e.Came != 0 && due != e.At {
		b.If, b.Delete = append(b.If, stored.Unchanged()), append(b.Delete, stored.Key)
		e.wait(b, hook.ID, due, e.number())
	}
}

// number tells an event from others of the same moment.
func (e event) number() uint64 {
	if len(e.Alerts) > 0 {
		return uint64(e.Alerts[0])
	}
	return uint64(e.Farm)
}

// ringAgain opens an incident at a pager that may not have it. One that has it passes over that.
func ringAgain(b *archive.Batch, hook model.Webhook, stored index.Record[incident]) {
	if in := stored.Value; !in.IsAcked && !in.Unheard {
		in.Told = sample.Now()
		in.ring(b, hook, in.Alerts)
		b.If = append(b.If, stored.Unchanged())
		in.store(b, hook)
	}
}

// stopPaging sends at once what still waited when a webhook ceased to page, and forgets its incidents. It hears of their ends as events.
func (c *Config) stopPaging(b *archive.Batch, hook model.Webhook) error {
	waits, err := index.All[event](c.Archive, archive.Prefix(waitKey(hook.ID)))
	open, openErr := index.All[incident](c.Archive, archive.Prefix(incidentsOf(hook.ID)))
	if err = errors.Join(err, openErr); err != nil {
		return err
	}
	for _, in := range open {
		b.If, b.Delete = append(b.If, in.Unchanged()), append(b.Delete, in.Key)
	}
	for _, stored := range waits {
		b.If, b.Delete = append(b.If, stored.Unchanged()), append(b.Delete, stored.Key)
		e := *stored.Value
		alerts, err := c.sort(e.Alerts)
		isDown, linkErr := c.isDown(&incident{Farm: e.Farm, Since: e.Since})
		if err = errors.Join(err, linkErr); err != nil {
			return err
		}
		e.At, e.Alerts = min(e.At, sample.Now()), slices.Concat(alerts.ids[unanswered], alerts.ids[endedUnseen], alerts.ids[shelved])
		if e.Came != 0 { // It goes before any end that is queued already.
			e.At = max(e.Came, sample.Now()-giveUp/2)
		}
		if e.Type == api.HookLinkLost && isDown || e.Type == api.HookAlertRaised && !e.WasPaged && e.Alerts != nil {
			e.store(b, hook, e.number())
		}
	}
	return nil
}
