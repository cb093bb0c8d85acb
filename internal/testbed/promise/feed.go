package promise

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
)

const (
	// feedsApart is how much later than a farm's feed headquarters' feed may reach its client.
	feedsApart = time.Second
	// clocksApart is how far another host's clock may be from the recorder's. It is well under
	// the link's delay, so a farm that doesn't wait for its acknowledgement still shows.
	clocksApart = 50 * time.Millisecond
	// lastMoments is the end of a run, whose alerts may not have reached a feed in time.
	lastMoments = 5 * second
)

func saved(a *api.Alert) bool { return a.State == api.Partial || a.State == api.Complete }

func standingOf(a *api.Alert) string { return cmp.Or(a.Standing, api.Confirmed) }

// standing returns the alerts that were not withdrawn.
func (c *checker) standing() []*alert {
	return slices.DeleteFunc(slices.Clone(c.alerts), func(a *alert) bool { return a.Standing == api.Withdrawn })
}

// mayBecome reports whether an alert's standing may change so. In these stories, a confirmed alert
// can be wrong only if it said that it was judged without some input.
func mayBecome(was, now *api.Alert) bool {
	from, to := standingOf(was), standingOf(now)
	if from == api.Confirmed && to == api.Withdrawn {
		return len(was.Without) > 0
	}
	return from == to || from == api.Provisional
}

// checkStanding checks that an alert was settled in the end.
func (c *checker) checkStanding(a *alert) {
	switch standingOf(&a.Alert.Alert) {
	case api.Confirmed, api.Withdrawn:
	case api.Provisional:
		if sample.Time(a.Raised) < sample.At(c.rec.Ended)-lastMoments {
			c.broken(AlertsAreRight, a, "was still provisional when the run ended")
		}
	default:
		c.broken(AlertsAreRight, a, "has the standing %q, which does not exist", a.Standing)
	}
}

// machine is one of headquarters', with the alerts that it had when the check began.
type machine struct {
	Headquarters
	listed map[string]*api.Alert
}

// checkLists compares each machine's list of alerts with what the feeds showed.
func (c *checker) checkLists(ctx context.Context, all []Headquarters) (machines []machine, err error) {
	settled := api.Time(sample.At(c.rec.Ended) - lastMoments)
	for _, hq := range all {
		list, err := hq.Alerts(ctx, client.AlertSearch{})
		if err != nil {
			return nil, fmt.Errorf("list the alerts: %w", err)
		}
		listed := map[string]*api.Alert{}
		for i, a := range list {
			if listed[a.ID] != nil {
				c.broken(AlertsAreRight, "alert "+a.ID, "is listed twice")
			}
			listed[a.ID] = &list[i]
		}
		machines = append(machines, machine{hq, maps.Clone(listed)})
		for _, a := range c.alerts {
			if now := listed[a.ID]; now != nil {
				c.checkLater(a, &a.Alert.Alert, now)
			} else if a.Raised < settled || !a.AtHQ.IsZero() {
				c.broken(AlertsAreRight, a, "was shown, and is not in headquarters' list")
			}
			delete(listed, a.ID)
		}
		for id, a := range listed {
			if a.Raised < settled {
				c.broken(AlertsAreRight, "alert "+id, "is in headquarters' list, and was in no feed")
			}
		}
	}
	return machines, nil
}

// checkSame compares any two descriptions of an alert.
func (c *checker) checkSame(a *alert, x, y *api.Alert) {
	if x.Snapshot != "" && y.Snapshot != "" && x.Snapshot != y.Snapshot {
		c.broken(OneID, a, "has the snapshot ids %s and %s", x.Snapshot, y.Snapshot)
	}
	if x.Rule != y.Rule || x.Farm != y.Farm || x.Key != y.Key || x.Time != y.Time || x.Severity != y.Severity {
		c.broken(AlertsAreRight, a, "changed its rule, place, time or severity: it was at %v, and then at %v", x.Time, y.Time)
	}
	if x.Revision > 0 && x.Revision == y.Revision && x.State != y.State {
		c.broken(SavedMeansAcknowledged, a, "has revision %d as both %s and %s", x.Revision, x.State, y.State)
	}
}

// checkLater compares a description of an alert with one that can't be older.
func (c *checker) checkLater(a *alert, was, now *api.Alert) {
	c.checkSame(a, was, now)
	if was.Snapshot != "" && now.Snapshot == "" {
		c.broken(OneID, a, "had the snapshot id %s, and then none", was.Snapshot)
	}
	if !mayBecome(was, now) {
		c.broken(AlertsAreRight, a, "was %s, and then %s", standingOf(was), standingOf(now))
	}
	if saved(was) && (!saved(now) || now.Revision < was.Revision) || was.State == api.Complete && now.Revision != was.Revision {
		c.broken(SavedMeansAcknowledged, a, "was saved as %s in revision %d, and then was %s in revision %d", was.State, was.Revision, now.State, now.Revision)
	}
}

// checkFeed holds every sighting of an alert against the others, and against its last picture.
func (c *checker) checkFeed(a *alert) {
	last, raised := map[string]*api.Alert{}, map[string]bool{}
	for _, s := range a.sightings {
		c.checkSame(a, &s.Alert, &a.Alert.Alert)
		if was := last[s.Node]; was != nil {
			c.checkLater(a, was, &s.Alert)
		}
		if s.Type == api.EventRaised && raised[s.Node] {
			c.broken(AlertsAreRight, a, "was raised twice in the feed of %s", s.Node)
		}
		last[s.Node], raised[s.Node] = &s.Alert, raised[s.Node] || s.Type == api.EventRaised
		if (s.Alert.Snapshot == "") != (s.Alert.State == api.Pending) {
			c.broken(OneID, a, "was %s with the snapshot id %q", s.Alert.State, s.Alert.Snapshot)
		}
		if a.picture != nil {
			c.checkSame(a, &s.Alert, &a.picture.Alert)
		}
		if saved(&s.Alert) {
			c.checkAcknowledged(a, s)
		}
	}
}

// checkAcknowledged checks that headquarters had a record when it was shown as saved, and has it still.
func (c *checker) checkAcknowledged(a *alert, s *record.Sighting) {
	shown := &s.Alert
	if shown.State == api.Complete && sample.At(s.At) < a.time()+halfWindow-c.skew(a) {
		c.broken(SavedMeansAcknowledged, a, "was shown complete by %s at %s, before its window had ended", s.Node, clock(sample.At(s.At)))
	}
	i := -1
	if a.picture != nil {
		i = slices.IndexFunc(a.picture.Revisions, func(r api.Revision) bool { return r.Revision == shown.Revision && r.State == shown.State })
	}
	if i < 0 {
		c.broken(SavedMeansAcknowledged, a, "was shown by %s as %s in revision %d, which headquarters does not have", s.Node, shown.State, shown.Revision)
		return
	}
	seen := s.At
	if c.rec.OnHosts {
		seen = seen.Add(clocksApart)
	}
	early := api.At(seen) < a.picture.Revisions[i].Saved
	if s.Farm != 0 && s.At.Add(feedsApart).Before(c.rec.Ended) {
		early = early || !slices.ContainsFunc(a.sightings, func(at *record.Sighting) bool {
			return at.Farm == 0 && at.Alert.Revision >= shown.Revision && at.At.Before(s.At.Add(feedsApart))
		})
	}
	if early {
		c.broken(SavedMeansAcknowledged, a, "was shown as saved by %s at %s, before headquarters had revision %d", s.Node, clock(sample.At(s.At)), shown.Revision)
	}
}

// skew is how far a time on the alert's turbine may be from the true time.
func (c *checker) skew(a *alert) sample.Time {
	if c.clockWrong(a.Farm, a.Turbine) {
		return clockTolerance
	}
	return 0
}
