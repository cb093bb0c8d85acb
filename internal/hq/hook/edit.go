package hook

import (
	"cmp"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// An edit keeps a webhook's id, and so its queues. Their messages are stored in no format, and go wherever the webhook
// then points. This file has what else must follow from an edit.

// Dated returns a new policy with each webhook's Since.
func Dated(before, after model.Policy) model.Policy {
	after.Webhooks = slices.Clone(after.Webhooks)
	for i := range after.Webhooks {
		hook := &after.Webhooks[i]
		hook.Since = sample.Now()
		if j := slices.IndexFunc(before.Webhooks, func(old model.Webhook) bool { return isUnmoved(&old, hook) && old.TakesAs(hook) }); j >= 0 {
			hook.Since = cmp.Or(before.Webhooks[j].Since, hook.Since)
		}
	}
	return after
}

// isUnmoved reports whether a webhook still tells the same people or program.
func isUnmoved(old, hook *model.Webhook) bool {
	return old.ID == hook.ID && old.URL == hook.URL && slices.Equal(old.To, hook.To)
}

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
		if err := passOnLanes(from, b, old, hook); err != nil {
			return err
		}
		if !hook.Pages() {
			continue
		}
		if !old.Pages() {
			if err := startPaging(from, b, old, hook); err != nil {
				return err
			}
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
func (c *Config) ringAgain(b *archive.Batch, hook model.Webhook, stored index.Record[incident]) error {
	in := stored.Value
	if in.IsAcked || in.Unheard {
		return nil
	}
	alerts, err := c.sort(in.Alerts)
	in.Told = sample.Now()
	in.ring(b, hook, alerts.announced(hook, in.Alerts))
	b.If = append(b.If, stored.Unchanged())
	in.store(b, hook)
	return err
}

// startPaging gives a webhook incidents of what it has been told, or has messages waiting for. So those are not announced twice,
// and it is reminded of them and hears how they end.
func startPaging(from *archive.Archive, b *archive.Batch, old, hook model.Webhook) error {
	// It may have paged until a moment ago.
	has, err := pagingOf(from, hook.ID)
	queued, queuedErr := queuedFor(from, old)
	if err = errors.Join(err, queuedErr); err != nil {
		return err
	}
	isQueued := map[records.AlertID]bool{}
	for _, id := range queued {
		isQueued[id] = true
	}
	knowsSince := toldSince(&old, &hook)
	now, told := sample.Now(), map[bool][]*records.Alert{} // By whether they are acknowledged.
	err = index.Each(from, index.Active, sample.Forever-1, func(rows []index.Record[index.Row]) error {
		for _, stored := range rows {
			row, id := stored.Value, stored.Value.Alert.ID()
			if !has.alert[id] && row.Announced() && (isQueued[id] || old.Announces(&row.Alert) && row.Received > knowsSince) {
				isAcked := needOf(row) == acked
				told[isAcked] = append(told[isAcked], &row.Alert)
			}
		}
		return nil
	})
	for _, isAcked := range []bool{false, true} {
		for _, in := range incidentsByFarm(hook, told[isAcked], now) {
			in.Opened, in.Told, in.IsAcked = now, now, isAcked
			in.store(b, hook)
		}
	}
	links, linksErr := index.All[sample.Time](from, index.HookLinks.Range())
	for _, lost := range links {
		if farm := int(index.Number(lost.Key)); !has.link[farm] && old.AnnouncesLink(farm) && *lost.Value > knowsSince {
			in := linkIncident(hook, farm, *lost.Value, now)
			in.Opened, in.Told = now, now
			in.store(b, hook)
		}
	}
	return errors.Join(err, linksErr)
}

// toldSince returns from when an edited webhook's receiver has been told of everything. An earlier release drops that time,
// and to page twice is then better than never.
func toldSince(old, hook *model.Webhook) sample.Time {
	if old.Since == 0 || !isUnmoved(old, hook) {
		return sample.Forever
	}
	return old.Since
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
		e.At, e.Alerts = min(e.At, sample.Now()), alerts.announced(hook, slices.Concat(alerts.ids[unanswered], alerts.ids[endedUnseen], alerts.ids[shelved]))
		if e.Came != 0 { // It goes before any end that is queued already.
			e.At = max(e.Came, sample.Now()-giveUp/2)
		}
		if e.Type == api.HookLinkLost && isDown && hook.AnnouncesLink(e.Farm) || e.Type == api.HookAlertRaised && !e.WasPaged && len(e.Alerts) > 0 {
			e.store(b, hook, e.number())
		}
	}
	return nil
}
