package record

import (
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Alert is what the feeds have shown of one alert.
type Alert struct {
	// Alert is its latest saved state at headquarters, or else its latest anywhere.
	api.Alert
	Class story.Class
	// The first time that any client saw it at the farm, at headquarters, and there
	// partial or complete. Zero for never.
	AtFarm, AtHQ, Partial, Complete time.Time
}

// Alerts sums up the feeds, in the order in which the alerts were first seen.
func (r *Run) Alerts() []*Alert { return new(Tally).Add(r.Rules, r.Feed) }

// Tally sums up the feeds of a record that is still growing.
type Tally struct {
	alerts []*Alert
	byID   map[string]*Alert
}

// Add takes in more sightings, and returns all the alerts so far.
func (t *Tally) Add(rules []Rule, batches ...[]Sighting) []*Alert {
	classes := map[int]story.Class{}
	for _, rule := range rules {
		classes[rule.ID] = rule.Class
	}
	if t.byID == nil {
		t.byID = map[string]*Alert{}
	}
	for _, batch := range batches {
		for i := range batch {
			s := &batch[i]
			a := t.byID[s.Alert.ID]
			if a == nil {
				a = &Alert{Class: classes[s.Alert.Rule]}
				t.alerts, t.byID[s.Alert.ID] = append(t.alerts, a), a
			}
			a.see(s)
		}
	}
	return t.alerts
}

func (a *Alert) see(s *Sighting) {
	if a.Revision == 0 && a.AtHQ.IsZero() || s.Farm == 0 && s.Alert.Revision >= a.Revision {
		a.Alert = s.Alert
	}
	first := func(at *time.Time, now bool) {
		if now && at.IsZero() {
			*at = s.At
		}
	}
	first(&a.AtFarm, s.Farm != 0)
	first(&a.AtHQ, s.Farm == 0)
	first(&a.Partial, s.Farm == 0 && s.Alert.State == api.Partial)
	first(&a.Complete, s.Farm == 0 && s.Alert.State == api.Complete)
}
