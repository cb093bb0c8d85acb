package hook

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file says what follows from a message's not having reached its receiver.

// unheard returns the incidents of a pager that have a message waiting. It reads in the order in which
// a message moves, so one that moves meanwhile is not missed.
func (c *Config) unheard(hookID string, incidents []index.Record[incident]) (map[string]bool, error) {
	events, eventsErr := index.All[event](c.Archive, archive.Prefix(eventsOf(hookID)))
	next, nextErr := index.Get[post](c.Archive, index.HookPosts.Named(hookID))
	if err := errors.Join(eventsErr, nextErr); err != nil {
		return nil, err
	}
	ids := map[string]bool{}
	for _, e := range events {
		ids[e.Value.Incident.ID] = true
	}
	posted := cmp.Or(next.Value, &post{}).subjects()
	for _, in := range incidents {
		id := in.Value.ID
		isAside, err := c.isBehind(hookID, math.MaxUint64, incidentSubject(id))
		if err != nil {
			return nil, err
		}
		ids[id] = ids[id] || isAside || slices.Contains(posted, incidentSubject(id))
	}
	return ids, nil
}

// isStale reports whether a message is a day old, and announces no alert that is active and unacknowledged.
func (c *Config) isStale(hookID string, message *post) (bool, error) {
	if sample.Now()-message.At <= giveUp {
		return false, nil
	}
	alerts, err := c.sort(message.Raised)
	if err != nil || alerts.ids[unanswered] != nil {
		return false, err
	}
	c.Log.Error("gave up a webhook's message after a day", "webhook", hookID, "message", message.ID)
	return true, nil
}

// raised returns the alerts that an event announces.
func (e *event) raised() []records.AlertID {
	if e.Type != api.HookAlertRaised {
		return nil
	}
	return e.Alerts
}
