package hook

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

const (
	// leastRing is how long a pager's incident stays open for an alert that has ended unseen.
	leastRing = 10 * sample.Minute
	// refreshEvery is for Alertmanager, which forgets an alert as it restarts, or after 5 minutes.
	refreshEvery = sample.Minute
)

// incident is some alerts of one farm, or the loss of its link, that a webhook has been told of.
type incident struct {
	ID           string
	Farm         int
	Severity     plan.Severity
	Alerts       []records.AlertID `cbor:",omitempty"`
	Since        sample.Time       `cbor:",omitempty"` // When the link went down.
	Opened, Told sample.Time
	IsAcked      bool `cbor:",omitempty"`
	// Unheard says that a pager has yet to take the first message, and Heard when it did.
	Unheard bool        `cbor:",omitempty"`
	Heard   sample.Time `cbor:",omitempty"`
	Repeat  bool        `cbor:",omitempty"` // For event.Repeat, of the first message.
	// Witness is an alert that showed how the incident stands. While it does, no other needs to be read.
	Witness records.AlertID `cbor:",omitempty"`
}

func incidentsOf(hookID string) []byte { return index.HookIncidents.Named(hookID + "/") }

// need is what an alert wants of people.
type need int

const (
	unanswered  need = iota // It is active, and nobody has acknowledged it.
	endedUnseen             // It has ended, and nobody has acknowledged it.
	shelved
	acked // And active.
	ended
	withdrawn
	deleted
)

func needOf(row *index.Row) need {
	if row == nil {
		return deleted
	}
	switch a := row.View(); {
	case a.Standing == records.Withdrawn:
		return withdrawn
	case a.Cleared != 0 && (a.Ack != nil || a.Shelved):
		return ended
	case a.Cleared != 0:
		return endedUnseen
	case a.Ack != nil:
		return acked
	case a.Shelved:
		return shelved
	}
	return unanswered
}

// sorted is some alerts, by what they need.
type sorted struct {
	ids  [deleted + 1][]records.AlertID
	rows map[records.AlertID]*index.Row
}

func (c *Config) sort(ids []records.AlertID) (sorted, error) {
	s := sorted{rows: map[records.AlertID]*index.Row{}}
	for _, id := range ids {
		row, err := index.GetRow(c.Archive, id)
		if err != nil {
			return s, err
		}
		n := needOf(row.Value)
		s.ids[n], s.rows[id] = append(s.ids[n], id), row.Value
	}
	return s, nil
}

func (s *sorted) that(needs ...need) (alerts []*records.Alert) {
	for _, n := range needs {
		for _, id := range s.ids[n] {
			alerts = append(alerts, &s.rows[id].Alert)
		}
	}
	return alerts
}

// announced returns those of some of them that a webhook takes as it now is.
func (s *sorted) announced(hook model.Webhook, ids []records.AlertID) []records.AlertID {
	return slices.DeleteFunc(slices.Clone(ids), func(id records.AlertID) bool { return s.rows[id] == nil || !hook.Announces(&s.rows[id].Alert) })
}

// putOffShelved has shelved alerts looked at again. A pager is owed no end, since a shelf resolves its incident.
func (s *sorted) putOffShelved(b *archive.Batch, hook model.Webhook, now sample.Time, wasPaged bool) {
	if ids := s.ids[shelved]; ids != nil {
		event{Type: api.HookAlertRaised, Alerts: ids, WasPaged: wasPaged && !hook.IsPager()}.wait(b, hook.ID, now+shelvedWait, uint64(ids[0]))
	}
}

func (c *Config) isDown(link *incident) (bool, error) {
	since, err := index.Get[sample.Time](c.Archive, index.HookLinks.Key(uint64(link.Farm)))
	return since.Value != nil && *since.Value == link.Since, err
}

// open tells of a new incident. The rows include those of its alerts.
func (c *Config) open(b *archive.Batch, hook model.Webhook, in *incident, now sample.Time, rows map[records.AlertID]*index.Row) error {
	news := in.Alerts
	if staysOpen(hook) && news != nil {
		if err := c.freeName(b, hook, in, now); err != nil {
			return err
		}
	}
	in.Opened, in.Told, in.Unheard = now, now, hook.IsPager()
	if news == nil {
		in.ring(b, hook, nil)
	} else {
		in.tellOfEach(b, hook, api.HookAlertRaised, news, rows)
	}
	in.store(b, hook)
	return nil
}

func (in *incident) key(hook model.Webhook) []byte { return append(incidentsOf(hook.ID), in.ID...) }

func (in *incident) store(b *archive.Batch, hook model.Webhook) {
	index.Set(b, in.key(hook), in)
}

// ring tells that the incident needs somebody.
func (in *incident) ring(b *archive.Batch, hook model.Webhook, ids []records.AlertID) {
	if in.Alerts != nil {
		in.tell(b, hook, api.HookAlertRaised, ids)
	} else if hook.AnnouncesLink(in.Farm) {
		in.tell(b, hook, api.HookLinkLost, nil)
	}
}

// event returns one of the time Told. Only a pager's are kept apart from those of other incidents.
func (in *incident) event(hook model.Webhook, kind string) event {
	e := event{Type: kind, At: in.Told, Turns: int(in.Told / sample.Second), Repeat: in.Repeat && in.Told == in.Opened}
	if hook.IsPager() {
		e.Incident = api.Incident{ID: in.ID, Farm: in.Farm, Severity: in.Severity.String()}
		e.Opens = in.Told == in.Opened && (kind == api.HookAlertRaised || kind == api.HookLinkLost)
	} else {
		e.IsReminder = in.Told != in.Opened && (kind == api.HookAlertRaised || kind == api.HookLinkLost)
	}
	return e
}

func (in *incident) tell(b *archive.Batch, hook model.Webhook, kind string, ids []records.AlertID) {
	e := in.event(hook, kind)
	e.Alerts = ids
	if in.Alerts == nil {
		e.Farm, e.Since = in.Farm, in.Since
		e.store(b, hook, uint64(in.Farm))
	} else if len(ids) > 0 {
		e.store(b, hook, uint64(ids[0]))
	}
}

// tellOfEach has every alert named that was in no flood, unless the incident is a pager's, which is one page.
func (in *incident) tellOfEach(b *archive.Batch, hook model.Webhook, kind string, ids []records.AlertID, rows map[records.AlertID]*index.Row) {
	if hook.IsPager() {
		in.tell(b, hook, kind, ids)
	} else {
		in.event(hook, kind).storeAsTheyCame(b, hook, ids, rows)
	}
}

// tendIncidents tells of those that have been acknowledged or have ended, and reminds of the rest.
func (c *Config) tendIncidents(b *archive.Batch, hook model.Webhook) error {
	all, err := index.All[incident](c.Archive, archive.Prefix(incidentsOf(hook.ID)))
	if err != nil {
		return err
	}
	now, every := sample.Now(), hook.Repeat
	onDuty := hook.Hours.Has(now)
	if hook.Format == api.FormatAlertmanager { // It takes an alert that is not refreshed for resolved.
		every, onDuty = refreshEvery, true
	}
	var unheard map[string]bool
	if slices.ContainsFunc(all, func(r index.Record[incident]) bool { return r.Value.Unheard }) {
		if unheard, err = c.unheard(hook.ID, all); err != nil {
			return err
		}
	}
	// A reminder takes along those that are half due, so that many incidents come to share one message.
	someAreDue := every > 0 && onDuty && slices.ContainsFunc(all, func(r index.Record[incident]) bool {
		return !r.Value.IsAcked && !r.Value.Unheard && now-r.Value.Told >= every
	})
	for _, stored := range all {
		in, tend := stored.Value, c.tendAlerts
		if in.Alerts == nil {
			tend = c.tendLink
		}
		before := *in
		if in.Unheard && !unheard[in.ID] {
			in.Unheard, in.Heard = false, now
		}
		isOver, err := tend(b, hook, in, someAreDue && !in.Unheard && now-in.Told >= every/2)
		switch {
		case err != nil:
			return err
		case isOver:
			b.If, b.Delete = append(b.If, stored.Unchanged()), append(b.Delete, stored.Key)
		case in.Told != before.Told || in.Witness != before.Witness || in.Unheard != before.Unheard:
			b.If = append(b.If, stored.Unchanged())
			index.Set(b, stored.Key, in)
		}
	}
	return nil
}

func (c *Config) tendLink(b *archive.Batch, hook model.Webhook, in *incident, reminds bool) (isOver bool, err error) {
	isDown, err := c.isDown(in)
	if err != nil || isDown && !reminds {
		return false, err
	}
	if in.Told = sample.Now(); isDown {
		in.ring(b, hook, nil)
	} else {
		in.tell(b, hook, api.HookLinkRestored, nil)
	}
	return !isDown, nil
}

func (c *Config) tendAlerts(b *archive.Batch, hook model.Webhook, in *incident, reminds bool) (isOver bool, err error) {
	now := sample.Now()
	stillRings := hook.IsPager() && (in.Unheard || now-max(in.Opened, in.Heard) < leastRing)
	witness, err := index.GetRow(c.Archive, in.Witness)
	n := needOf(witness.Value)
	if err != nil || in.IsAcked && n == acked || !in.IsAcked && !reminds && (n == unanswered || n == endedUnseen && stillRings) {
		return false, err
	}
	alerts, err := c.sort(in.Alerts)
	if err != nil {
		return false, err
	}
	ringing := alerts.ids[unanswered]
	if stillRings {
		ringing = slices.Concat(ringing, alerts.ids[endedUnseen])
	}
	if len(ringing) > 0 && !in.IsAcked { // An alert that is raised again has a new incident.
		if in.Witness = ringing[0]; reminds {
			in.Told = now
			in.ring(b, hook, alerts.announced(hook, ringing))
		}
		return false, nil
	}
	in.Told = now
	if !in.IsAcked {
		alerts.putOffShelved(b, hook, now, true)
	}
	if active := alerts.ids[acked]; active != nil {
		if !in.IsAcked {
			in.tellOfEach(b, hook, api.HookAlertAcked, active, alerts.rows)
			in.Alerts = slices.DeleteFunc(in.Alerts, func(id records.AlertID) bool { return needOf(alerts.rows[id]) == shelved })
		}
		in.IsAcked, in.Witness = true, active[0]
		return false, nil
	}
	if hook.IsPager() {
		in.resolve(b, hook, now)
		return true, nil
	}
	in.tellOfEach(b, hook, api.HookAlertWithdrawn, alerts.ids[withdrawn], alerts.rows)
	in.tellOfEach(b, hook, api.HookAlertCleared, slices.Concat(alerts.ids[ended], alerts.ids[endedUnseen]), alerts.rows)
	return true, nil
}
