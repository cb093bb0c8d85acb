// Package hook tells people and other systems of alerts, snapshots and links, by webhook or mail.
//
// An event is queued in the same batch as the change that it tells of. The leader
// gathers a webhook's events into one message, stores that, and sends it until it is
// accepted. So a failover loses nothing, and a repeat has the same id and bytes.
//
// # Finer points of delivery
//
//   - At a farm, a message that is refused for what it says is tried again in halves, in turn, and holds back no other.
//     Nor does a mail that its server hangs over, after 15 s. Edges remember only in memory what was sent.
//   - A message that is refused for what it says (400, 413 or 422, or a 5xx at the end of a mail's text) is set aside,
//     and tried again on its own. So are later ones that list one of its alerts. Others go ahead. A round of such tries
//     ends at 64 refusals, and the next goes on from there.
//   - So is a mail that its server has not taken after 15 s, and 15 s more for each that it has yet to answer. That
//     attempt goes on meanwhile, so a slow server gets no repeat.
//   - Each recipient of mail gets a message of their own, so one whom the server refuses, or is slow over, delays no
//     other. If the server limits connections, they wait their turn.
//   - Until a mail server greets, another connection is tried every 50 s. The greeting has the machine's full name, or
//     else its address.
//   - A pager's need, and its hours, are judged for each attempt. The end of a page that was answered during an outage
//     is sent, since an attempt may have arrived.
//   - A PagerDuty incident whose alert pages again is resolved and opened anew. After a restore, each key that may
//     still be open is resolved, about 40 a minute while nothing else waits.
package hook

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// event is some alerts to which one thing happened at once, or a change of one farm's link.
type event struct {
	Type   string
	At     sample.Time
	Alerts []records.AlertID
	// Turns tells it from an earlier event of the same type and alerts. It only rises, and is zero for the first.
	Turns int         `cbor:",omitempty"`
	Farm  int         `cbor:",omitempty"`
	Since sample.Time `cbor:",omitempty"` // When the link went down.
	// Repeat says that it may have been delivered before a restore, which has lost the word of that.
	Repeat     bool         `cbor:",omitempty"`
	IsReminder bool         `cbor:",omitempty"`
	Incident   api.Incident `cbor:",omitzero"`
	// Opens says that it is the first of a pager's incident.
	Opens bool `cbor:",omitempty"`
	// WasPaged says of alerts that wait under a shelf that the webhook has heard of them, and is owed their end.
	WasPaged bool `cbor:",omitempty"`
	// Came is when its alerts reached headquarters, if they have waited since, or when they happened, if it is split. So a wait can follow a change of its length, and what has waited is no flood.
	Came sample.Time `cbor:",omitempty"`
}

func eventsOf(hookID string) []byte { return index.HookEvents.Named(hookID + "/") }

// Audience is whom events are queued for.
type Audience []model.Webhook

// store adds the event to a webhook's queues. The numbers tell it from others of the same moment, and order those.
func (e event) store(b *archive.Batch, hook model.Webhook, numbers ...uint64) {
	for _, lane := range lanesOf(hook) {
		index.Set(b, append(eventsOf(lane.ID), index.HookEvents.Named(e.Type+e.Incident.ID, append([]uint64{uint64(e.At)}, numbers...)...)...), e)
	}
}

// storeAsTheyCame stores the event for alerts that have waited, once for each time at which some reached headquarters.
func (e event) storeAsTheyCame(b *archive.Batch, hook model.Webhook, ids []records.AlertID, rows map[records.AlertID]*index.Row) {
	byCame := map[sample.Time][]records.AlertID{}
	for _, id := range ids {
		byCame[rows[id].Received] = append(byCame[rows[id].Received], id)
	}
	for _, e.Came = range slices.Sorted(maps.Keys(byCame)) {
		e.Alerts = byCame[e.Came]
		e.store(b, hook, uint64(e.Came), e.number())
	}
}

// offer stores the event, or has it wait if the webhook pages.
func (e event) offer(b *archive.Batch, hook model.Webhook, number uint64) {
	if !hook.Pages() {
		e.store(b, hook, number)
	} else if e.Type == api.HookAlertRaised || e.Type == api.HookLinkLost {
		e.Came = e.At
		e.wait(b, hook.ID, e.At+hook.IfUnacked, number)
	}
}

// News is what one batch does to alerts, by event.
type News map[string][]subject

// subject is an alert that an event is about, and its part of event.Turns.
type subject struct {
	*index.Row
	turns  int
	repeat bool // For event.Repeat.
}

func turnsOf(row *index.Row) int { return 1 + row.View().Rev + row.Retold }

// Note works out what a change of a row is news of, and sets its Retold. Before is nil for a new alert.
func (n News) Note(before, after *index.Row) {
	if before != nil {
		after.Retold = before.Retold
	}
	// Nobody hears the end of an alert whose start they have not heard.
	if !after.Announced() {
		return
	}
	about := subject{Row: after}
	add := func(happened bool, kind string) {
		if happened {
			n[kind] = append(n[kind], about)
		}
	}
	var was records.Alert
	if before.Announced() {
		was = before.View().Alert
	}
	is := after.View().Alert
	justRecovered := after.Recovered && !before.Committed()
	// Late input can take back an end or a withdrawal. The alert's story is then told again from its start.
	revived := was.Standing == records.Withdrawn && is.Standing != records.Withdrawn
	reopened := was.Cleared != 0 && is.Cleared == 0
	if revived || reopened {
		after.Retold += max(0, was.Rev+1-is.Rev)
	}
	if before.Announced() {
		about.turns = turnsOf(after)
	}
	isNew := !before.Announced() && !justRecovered
	// Its message may have been lost too. A repeat is worth it unless somebody has seen the alert, however short that was.
	if justRecovered && !before.Announced() && is.Standing != records.Withdrawn && is.Ack == nil {
		n[api.HookAlertRaised] = append(n[api.HookAlertRaised], subject{Row: after, repeat: true})
	}
	add(isNew || revived || reopened, api.HookAlertRaised)
	undecided := was.Standing == records.Provisional || was.Standing == records.Unjudged
	add(undecided && is.Stands() == records.Confirmed, api.HookAlertConfirmed)
	add(was.Ack == nil && is.Ack != nil && !justRecovered, api.HookAlertAcked)
	add(was.Standing != records.Withdrawn && is.Standing == records.Withdrawn, api.HookAlertWithdrawn)
	add((was.Cleared == 0 || revived) && is.Cleared != 0, api.HookAlertCleared)
	add(isNew && after.Committed() && after.Recorded(), api.HookSnapshotSaved) // It was saved under a shelf.
}

// Queue adds the news to a batch, in the order in which things happen to an alert.
func (n News) Queue(b *archive.Batch, to Audience) {
	now := sample.Now()
	for order, kind := range api.HookEvents() {
		for _, repeat := range []bool{false, true} {
			queue(b, to, event{Type: kind, At: now + sample.Time(order), Repeat: repeat}, n[kind])
		}
	}
}

// QueueSaved adds to a batch the event for rows with a new revision. Only an alert's
// first record and its complete ones are news.
func QueueSaved(b *archive.Batch, to Audience, rows []*index.Row) {
	var saved []subject
	for _, row := range rows {
		n := len(row.Revisions)
		first := n == 1 || row.Revisions[n-2].Pending
		if row.Committed() && row.Announced() && (first || row.Latest().State == records.Complete) {
			saved = append(saved, subject{Row: row, turns: n - 1})
		}
	}
	queue(b, to, event{Type: api.HookSnapshotSaved, At: sample.Now()}, saved)
}

// QueueMissed adds to a batch the raising of alerts that webhooks missed while headquarters had lost their changes, unless somebody has seen those.
func QueueMissed(b *archive.Batch, had, to Audience, rows []*index.Row) {
	for _, hook := range to {
		var missed []subject
		for _, row := range rows {
			a := row.View()
			wasTold := slices.ContainsFunc(had, func(old model.Webhook) bool { return old.ID == hook.ID && old.Takes(&a.Alert) })
			if !wasTold && row.Announced() && a.Standing != records.Withdrawn && a.Ack == nil {
				missed = append(missed, subject{Row: row, repeat: true})
			}
		}
		queue(b, Audience{hook}, event{Type: api.HookAlertRaised, At: sample.Now(), Repeat: true}, missed)
	}
}

// QueueReviewed adds to a batch the event for rows whose verdict has changed. A shelf doesn't hold that back, since it may order work.
func QueueReviewed(b *archive.Batch, to Audience, rows []*index.Row) {
	reviewed := make([]subject, len(rows))
	for i, row := range rows {
		reviewed[i] = subject{Row: row, turns: int(row.Review.At / sample.Millisecond)}
	}
	queue(b, to, event{Type: api.HookAlertReviewed, At: sample.Now()}, reviewed)
}

func queue(b *archive.Batch, to Audience, e event, subjects []subject) {
	for _, hook := range to {
		if !slices.Contains(hook.Hears(), e.Type) {
			continue
		}
		e.Alerts, e.Turns = nil, 0
		for _, about := range subjects {
			if about.repeat == e.Repeat && hook.Takes(&about.Alert) {
				e.Alerts, e.Turns = append(e.Alerts, about.Alert.ID()), e.Turns+about.turns
			}
		}
		if len(e.Alerts) > 0 {
			e.offer(b, hook, uint64(e.Alerts[0]))
		}
	}
}

// QueueLink adds to a batch api.HookLinkLost or api.HookLinkRestored, for a link that went down at a time.
func QueueLink(b *archive.Batch, to Audience, kind string, farm int, since sample.Time) {
	e := event{Type: kind, At: sample.Now(), Farm: farm, Since: since}
	for _, hook := range to {
		if slices.Contains(hook.Events, kind) && hook.TakesFarm(farm) {
			e.offer(b, hook, uint64(farm))
		}
	}
}

// Forget adds to a batch the deletion of all that waits for webhooks that a new policy removes.
func Forget(b *archive.Batch, before, after model.Policy) {
	kept := queuesOf(after.Webhooks...)
	for _, hook := range queuesOf(before.Webhooks...) {
		if !slices.ContainsFunc(kept, func(w model.Webhook) bool { return w.ID == hook.ID }) {
			emptyLane(b, hook.ID)
			b.Clear = append(b.Clear, archive.Prefix(waitKey(hook.ID)), archive.Prefix(incidentsOf(hook.ID)), archive.Prefix(lostOf(hook.ID)))
			b.Delete = append(b.Delete, failureKey(statesOf(hook.ID)))
		}
	}
}
