package hook

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// A webhook that pages is not sent events as they come. New alerts and lost links wait until they are due,
// and those that still need somebody then make an incident.

const (
	pageEvery = 500 * time.Millisecond
	// shelvedWait is how long a shelved alert waits to be looked at again.
	shelvedWait = sample.Minute
)

func waitKey(hookID string, numbers ...uint64) []byte {
	return append(index.HookWaits.Named(hookID+"/"), index.HookWaits.Key(numbers...)...)
}

func (e event) wait(b *archive.Batch, hookID string, due sample.Time, number uint64) {
	e.At = due
	index.Set(b, waitKey(hookID, uint64(due), number), e)
}

// page queues the events of webhooks that page, until ctx ends.
func (c *Config) page(ctx context.Context) {
	for chans.Sleep(ctx, pageEvery) {
		policy, _ := index.Get[model.Policy](c.Archive, index.Policy.Key()) // If that can't be read, nothing else can.
		for _, hook := range cmp.Or(policy.Value, &model.Policy{}).Webhooks {
			var steps []func(*archive.Batch, model.Webhook) error
			if hook.Pages() {
				steps = append(steps, c.openIncidents, c.tendIncidents, c.resolveLost)
			} else if hook.Edits > 0 {
				steps = append(steps, c.stopPaging)
			}
			for _, step := range steps {
				b := archive.Batch{Vital: true}
				err := step(&b, hook)
				if err == nil && len(b.If) > 0 {
					b.If = append(b.If, policy.Unchanged()) // An edit moves waits, incidents and queues too.
					_, err = c.Archive.Write(ctx, &b)
				}
				if err != nil && !errors.Is(err, archive.ErrConflict) && ctx.Err() == nil {
					c.Log.Warn("could not page", "webhook", hook.ID, "error", err)
				}
			}
		}
	}
}

// takeDue removes the events that have waited long enough, unless a flood's next ones are about to join them.
func (c *Config) takeDue(b *archive.Batch, hookID string, now sample.Time) (due []event, failed error) {
	var taken []archive.Condition
	err := c.Archive.Scan(archive.Range{From: waitKey(hookID), To: waitKey(hookID, uint64(now))}, func(key, value []byte) bool {
		var e event
		failed = records.Unmarshal(value, &e)
		due, taken = append(due, e), append(taken, archive.Condition{Key: slices.Clone(key), Value: slices.Clone(value)})
		return failed == nil && len(due) < eventsPerMessage
	})
	if err = errors.Join(err, failed); err != nil || due == nil || now < min(due[len(due)-1].At+quiet, due[0].At+gatherLimit) {
		return nil, err
	}
	for _, was := range taken {
		b.If, b.Delete = append(b.If, was), append(b.Delete, was.Key)
	}
	return due, nil
}

// openIncidents makes one of each farm's alerts that are due, and one of each link.
func (c *Config) openIncidents(b *archive.Batch, hook model.Webhook) error {
	now := sample.Now()
	switch isNew, err := index.Get[takeover](c.Archive, takeoverKey(hook.ID)); {
	case err != nil || isNew.Value != nil && now < isNew.Value.At+spreadsIn:
		return err
	case isNew.Value != nil:
		b.If, b.Delete = append(b.If, isNew.Unchanged()), append(b.Delete, isNew.Key)
		return c.takeOver(b, hook, *isNew.Value)
	case !hook.Hours.Has(now):
		return nil
	}
	due, err := c.takeDue(b, hook.ID, now)
	if err != nil {
		return err
	}
	// An alert that is raised again under its shelf is news, so each is followed up only if all its events are of the shelf.
	isNews, isRepeat := map[records.AlertID]bool{}, map[records.AlertID]bool{}
	for _, e := range due {
		for _, id := range e.Alerts {
			isNews[id], isRepeat[id] = isNews[id] || !e.WasPaged, e.Repeat
		}
		if e.Farm == 0 || !hook.AnnouncesLink(e.Farm) {
			continue
		}
		lost := linkIncident(hook, e.Farm, e.Since, now)
		isDown, err := c.isDown(lost)
		if isDown {
			err = c.open(b, hook, lost, now, nil)
		}
		if err != nil {
			return err
		}
	}
	var ringing, answered []*records.Alert
	rows := map[records.AlertID]*index.Row{}
	for _, wasPaged := range []bool{false, true} {
		alerts, err := c.sort(slices.DeleteFunc(slices.Sorted(maps.Keys(isNews)), func(id records.AlertID) bool { return isNews[id] == wasPaged }))
		if err != nil {
			return err
		}
		alerts.putOffShelved(b, hook, now, wasPaged)
		maps.Copy(rows, alerts.rows)
		for _, row := range alerts.rows { // Their wait may be from a backup, and have ended once before.
			CloseLost(b, Audience{hook}, row, c.Restored())
		}
		if ringing = append(ringing, alerts.that(unanswered, endedUnseen)...); wasPaged {
			answered = alerts.that(acked, ended, withdrawn)
		}
	}
	ringing = slices.DeleteFunc(ringing, func(a *records.Alert) bool { return !hook.Announces(a) }) // It may have been edited as they waited.
	for _, in := range incidentsByFarm(hook, ringing, now) {
		in.Repeat = slices.ContainsFunc(in.Alerts, func(id records.AlertID) bool { return isRepeat[id] })
		if err := c.open(b, hook, in, now, rows); err != nil {
			return err
		}
	}
	for _, in := range incidentsByFarm(hook, answered, now) { // tendIncidents tells what has become of them.
		in.store(b, hook)
	}
	return nil
}

func linkIncident(hook model.Webhook, farm int, since, now sample.Time) *incident {
	return &incident{ID: incidentID(hook, linkSubject(farm), now), Farm: farm, Since: since, Severity: plan.Alert}
}

func incidentsByFarm(hook model.Webhook, alerts []*records.Alert, now sample.Time) []*incident {
	byFarm := map[int]*incident{}
	for _, a := range alerts {
		if byFarm[a.Farm] == nil {
			byFarm[a.Farm] = &incident{ID: incidentID(hook, a.ID().String(), now), Farm: a.Farm}
		}
		in := byFarm[a.Farm]
		in.Alerts, in.Severity = append(in.Alerts, a.ID()), max(in.Severity, a.Severity)
	}
	return slices.SortedFunc(maps.Values(byFarm), func(a, b *incident) int { return a.Farm - b.Farm })
}
