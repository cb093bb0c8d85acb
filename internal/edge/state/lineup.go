package state

import "github.com/windsnap/windsnap/internal/snapshot/records"

// lineup has the alerts of State.Order side by side, with what has been worked out of each. While a backlog comes in after a storm,
// every edge goes through thousands of them for each edge's reports. It is no part of the state: an edge without it decides the same.
type lineup struct {
	all    []lined
	places map[records.AlertID]int
	groups map[string]*groups
	// doubtsChanged counts how often they have.
	doubtsChanged int
}

type lined struct {
	id    records.AlertID
	alert *Alert
	scope *scope // It may be nil.
}

// lined returns all of Order. Each stays up to date until the next alert is added or dropped.
func (s *State) lined() []lined {
	if s.lineup == nil {
		s.lineup = &lineup{places: map[records.AlertID]int{}, groups: map[string]*groups{}}
	}
	l := s.lineup
	for _, id := range s.Order[len(l.all):] {
		l.places[id], l.all = len(l.all), append(l.all, lined{id: id, alert: s.Alerts[id]})
	}
	return l.all
}

// replace puts a new version in an alert's place.
func (s *State) replace(id records.AlertID, alert *Alert) {
	if s.Alerts[id] = alert; s.lineup == nil {
		return
	}
	if place, isLined := s.lineup.places[id]; isLined {
		s.lineup.all[place].alert = alert
	}
}

// drop is for an alert that leaves Order too.
func (s *State) drop(id records.AlertID) {
	delete(s.Alerts, id)
	s.lineup = nil
}
