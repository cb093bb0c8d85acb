package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Late input can put another alert in the place of one that a person has cleared. Its task ends that at the time of the clear.

func (a *applier) noteClear(alert *Alert) {
	if a.logic < Logic5 {
		return
	}
	if a.Clears == nil {
		a.Clears = map[sample.Time][]records.AlertID{}
	}
	a.Clears[alert.Stopped] = append(a.Clears[alert.Stopped], alert.ID())
}

// creditClear names the person on an alert that has ended so, since an end with no name says that the value recovered.
func (s *State) creditClear(alert *Alert) {
	if alert.ClearedBy != "" {
		return
	}
	for _, id := range s.Clears[alert.Ended] {
		if cleared := s.Alerts[id]; cleared != nil && cleared.Rule == alert.Rule && cleared.Key == alert.Key {
			alert.Cleared, alert.ClearedBy, alert.EndUnsure = cleared.Cleared, cleared.StoppedBy, false
		}
	}
}

func (a *applier) pruneClears() {
	maps.DeleteFunc(a.Clears, func(_ sample.Time, ids []records.AlertID) bool {
		return !slices.ContainsFunc(ids, func(id records.AlertID) bool { return a.Alerts[id] != nil })
	})
}
