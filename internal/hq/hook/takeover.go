package hook

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A webhook may be replaced by adding one and removing another, in either order. So a new one that pages takes over all that still
// needs somebody: active alerts, lost links, and the ended alerts that another had yet to page for, or that came while there was none.

const (
	// heirless stands for a webhook's id in the keys of what removed ones had yet to page for.
	heirless = "removed"
	// spreadsIn is well over the time in which every machine learns of a new policy. Until then, some queue events by the old one.
	spreadsIn = 2 * sample.Second
)

// takeoverKey is among a webhook's waits, and never due. It is there until the webhook has taken over.
func takeoverKey(hookID string) []byte { return waitKey(hookID, uint64(sample.Forever)) }

// takeover is stored at takeoverKey. It reads as an event with no alerts.
type takeover struct {
	At sample.Time
	// IsEdit says that the webhook was there before, and so has missed nothing that has ended.
	IsEdit bool `cbor:",omitempty"`
	// HasMoved says that its pager may be another, which knows none of its incidents.
	HasMoved bool `cbor:",omitempty"`
}

// HandOver adds to a batch what lets the webhooks that a new policy adds go on from those that it, or an earlier one, removes.
func HandOver(from *archive.Archive, b *archive.Batch, before, after model.Policy) error {
	now := sample.Now()
	for _, hook := range pagingOnlyIn(after, before) {
		index.Set(b, takeoverKey(hook.ID), takeover{At: now})
	}
	if err := noteEdits(from, b, before, after); err != nil {
		return err
	}
	left := event{At: now}
	removed := pagingOnlyIn(before, after)
	for _, hook := range removed {
		owed, err := owedTo(from, hook)
		if err != nil {
			return err
		}
		left.Alerts = append(left.Alerts, owed...)
	}
	if removed != nil {
		b.Clear = append(b.Clear, archive.Range{From: waitKey(heirless), To: waitKey(heirless, uint64(now-giveUp))})
		index.Set(b, waitKey(heirless, uint64(now)), left)
	}
	return nil
}

func pagingOnlyIn(one, other model.Policy) (hooks []model.Webhook) {
	for _, hook := range one.Webhooks {
		if hook.Pages() && !slices.ContainsFunc(other.Webhooks, func(w model.Webhook) bool { return w.ID == hook.ID }) {
			hooks = append(hooks, hook)
		}
	}
	return hooks
}

// owedTo returns the alerts of which a webhook has yet to hear. It reads in the order in which they move.
func owedTo(from *archive.Archive, hook model.Webhook) (ids []records.AlertID, err error) {
	waits, err := index.All[event](from, archive.Prefix(waitKey(hook.ID)))
	for _, e := range waits {
		ids = append(ids, e.Value.Alerts...)
	}
	queued, queuedErr := queuedFor(from, hook)
	return append(ids, queued...), errors.Join(err, queuedErr)
}

// queuedFor returns the alerts that a webhook's waiting events and messages announce.
func queuedFor(from *archive.Archive, hook model.Webhook) (ids []records.AlertID, err error) {
	for _, lane := range lanesOf(hook) {
		events, eventsErr := index.All[event](from, archive.Prefix(eventsOf(lane.ID)))
		next, nextErr := index.Get[post](from, index.HookPosts.Named(lane.ID))
		aside, asideErr := index.All[post](from, archive.Prefix(postsAside(lane.ID)))
		for _, e := range events {
			ids = append(ids, e.Value.raised()...)
		}
		for _, message := range append(aside, next) {
			ids = append(ids, cmp.Or(message.Value, &post{}).Raised...)
		}
		err = errors.Join(err, eventsErr, nextErr, asideErr)
	}
	return ids, err
}

// paging is a webhook's waits and incidents, and the alerts and farms' links that those are of.
type paging struct {
	waits     []index.Record[event]
	incidents []index.Record[incident]
	alert     map[records.AlertID]bool
	link      map[int]bool
}

func pagingOf(from *archive.Archive, hookID string) (paging, error) {
	waits, err := index.All[event](from, archive.Range{From: waitKey(hookID), To: takeoverKey(hookID)})
	open, openErr := index.All[incident](from, archive.Prefix(incidentsOf(hookID)))
	has := paging{waits, open, map[records.AlertID]bool{}, map[int]bool{}}
	for _, e := range waits {
		has.link[e.Value.Farm] = true
		for _, id := range e.Value.Alerts {
			has.alert[id] = true
		}
	}
	for _, in := range open {
		has.link[in.Value.Farm] = has.link[in.Value.Farm] || in.Value.Alerts == nil
		for _, id := range in.Value.Alerts {
			has.alert[id] = true
		}
	}
	return has, errors.Join(err, openErr)
}

// takeOver has a webhook wait for what came before it was added or edited, unless it has that in its waits or incidents.
// Nothing is paged until then.
func (c *Config) takeOver(b *archive.Batch, hook model.Webhook, note takeover) error {
	has, err := pagingOf(c.Archive, hook.ID)
	if err != nil {
		return err
	}
	for _, e := range has.waits {
		reschedule(b, hook, e)
	}
	for i := 0; note.HasMoved && i < len(has.incidents); i++ {
		if err := c.ringAgain(b, hook, has.incidents[i]); err != nil {
			return err
		}
	}
	byCame := map[sample.Time][]records.AlertID{}
	err = c.eachUnpaged(hook, note, func(row *index.Row) {
		id, n := row.Alert.ID(), needOf(row)
		if !has.alert[id] && (n == unanswered || n == endedUnseen || n == shelved) && row.Announced() && hook.Takes(&row.Alert) {
			came := max(row.Received, note.At-hook.IfUnacked)
			has.alert[id], byCame[came] = true, append(byCame[came], id)
		}
	})
	for _, came := range slices.Sorted(maps.Keys(byCame)) {
		event{Type: api.HookAlertRaised, Alerts: byCame[came], Came: came}.wait(b, hook.ID, came+hook.IfUnacked, uint64(byCame[came][0]))
	}
	links, linksErr := index.All[sample.Time](c.Archive, archive.Prefix(index.HookLinks.Key()))
	for _, lost := range links {
		if farm := int(index.Number(lost.Key)); !has.link[farm] && hook.AnnouncesLink(farm) {
			event{Type: api.HookLinkLost, Farm: farm, Since: *lost.Value, Came: *lost.Value}.wait(b, hook.ID, max(*lost.Value+hook.IfUnacked, note.At), uint64(farm))
		}
	}
	return errors.Join(err, linksErr)
}

// eachUnpaged visits the alerts that a new webhook may have to page for, some of them twice.
func (c *Config) eachUnpaged(hook model.Webhook, note takeover, visit func(*index.Row)) error {
	if !slices.Contains(hook.Events, api.HookAlertRaised) {
		return nil
	}
	receivedSince := func(since sample.Time) func([]index.Record[index.Row]) error {
		return func(rows []index.Record[index.Row]) error {
			for _, row := range rows {
				if row.Value.Received >= since {
					visit(row.Value)
				}
			}
			return nil
		}
	}
	if err := index.Each(c.Archive, index.Active, sample.Forever-1, receivedSince(0)); err != nil || note.IsEdit {
		return err
	}
	var owed []records.AlertID
	for _, other := range c.Policy().Webhooks {
		if other.Pages() && other.ID != hook.ID {
			more, err := owedTo(c.Archive, other)
			if err != nil {
				return err
			}
			owed = append(owed, more...)
		}
	}
	since := note.At - hook.IfUnacked
	left, err := index.All[event](c.Archive, archive.Range{From: waitKey(heirless, uint64(note.At-giveUp)), To: takeoverKey(heirless)})
	for _, e := range left {
		owed, since = append(owed, e.Value.Alerts...), min(since, e.Value.At-spreadsIn)
	}
	rows, rowsErr := index.GetRows(c.Archive, owed)
	return errors.Join(err, rowsErr, receivedSince(0)(rows),
		index.EachBetween(c.Archive, index.Every, since-giveUp, sample.Forever-1, receivedSince(since))) // A link may have held them for a day.
}
