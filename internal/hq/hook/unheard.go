package hook

import (
	"encoding/json"
	"errors"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file says what follows from a message's not having reached its receiver.

// unheard returns the incidents of a pager that have a message waiting. It reads in the order in which
// a message moves, so one that moves meanwhile is not missed.
func (c *Config) unheard(hookID string) (map[string]bool, error) {
	events, eventsErr := index.All[event](c.Archive, archive.Prefix(eventsOf(hookID)))
	next, nextErr := index.Get[post](c.Archive, index.HookPosts.Named(hookID))
	_, posts, err := c.readAside(hookID)
	if err = errors.Join(eventsErr, nextErr, err); err != nil {
		return nil, err
	}
	if next.Value != nil {
		posts = append(posts, *next.Value)
	}
	ids := map[string]bool{}
	for _, e := range events {
		ids[e.Value.Incident.ID] = true
	}
	for _, p := range posts {
		var m api.Delivery
		if err := json.Unmarshal(p.Body, &m); err != nil {
			return nil, err
		}
		ids[m.Incident.ID] = true
	}
	return ids, nil
}

// isStale reports whether a message is a day old, and announces no alert that is active and unacknowledged.
func (c *Config) isStale(message *post) (bool, error) {
	if sample.Now()-message.At <= giveUp {
		return false, nil
	}
	alerts, err := c.sort(message.Raised)
	return err == nil && alerts.ids[unanswered] == nil, err
}

// raised returns the alerts that an event announces.
func (e *event) raised() []records.AlertID {
	if e.Type != api.HookAlertRaised {
		return nil
	}
	return e.Alerts
}
