package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// checkIDs wants one snapshot id for each alert, wherever it was shown (promise 1).
func (j *judge) checkIDs() {
	givenBy := map[string]map[string]string{} // By alert and id, who first gave it.
	note := func(alert, id, who string) {
		if givenBy[alert] == nil {
			givenBy[alert] = map[string]string{}
		}
		if id != "" && givenBy[alert][id] == "" {
			givenBy[alert][id] = who
		}
	}
	for _, s := range j.Sightings {
		note(s.Alert.ID, s.Alert.Snapshot, fmt.Sprintf("the feed of %s at %s", s.Machine, j.clock(s.At)))
	}
	for _, list := range slices.Concat(j.Lists, j.AfterCrash) {
		for _, a := range list.Alerts {
			note(a.ID, a.Snapshot, "the list of "+list.Machine)
		}
	}
	for _, d := range j.Downloads {
		note(d.Alert, d.Picture.Alert.Snapshot, fmt.Sprint("revision ", d.Revision))
	}
	for _, a := range j.alerts {
		switch {
		case len(givenBy[a.ID]) > 1:
			j.blame(1, "two-ids", a, "%v", givenBy[a.ID])
		case a.listed && a.Snapshot == "":
			j.blame(1, "no-id", a, "it is still %s", a.State)
		}
	}
}

// checkSaved wants all that was shown as saved to be there, unchanged, after the crash (promise 2).
func (j *judge) checkSaved() {
	for _, list := range j.AfterCrash {
		survived := byID(list)
		for _, a := range j.alerts {
			have := survived[a.ID].Revision
			shown, lost := a.first(func(s record.Sighting) bool { return s.Alert.Saved() && max(s.Alert.Revision, 1) > have })
			if lost {
				j.blame(2, "not-saved", a, "%s showed revision %d at %s, and after the crash %s has revision %d",
					shown.Machine, shown.Alert.Revision, j.clock(shown.At), list.Machine, have)
			}
		}
	}
	for _, a := range j.recorded() {
		for _, d := range a.downloads {
			j.checkRevision(a, d)
		}
	}
}

func (j *judge) checkRevision(a *alert, d *record.Download) {
	if d.Error != "" {
		j.blame(2, "unreadable", a, "revision %d: %s", d.Revision, d.Error)
		return
	}
	if d.Digest != d.DigestAfterCrash {
		j.blame(2, "revision-changed", a, "revision %d had the digest %s, and after the crash: %s", d.Revision, d.Digest, d.DigestAfterCrash)
	}
	saved := record.Time(d.Picture.Alert.Saved)
	for _, s := range a.sightings {
		switch {
		case s.Alert.Revision != d.Revision:
		case s.At < saved:
			j.blame(2, "shown-before-saved", a, "%s showed revision %d at %s, and it was saved at %s", s.Machine, d.Revision, j.clock(s.At), j.clock(saved))
		case s.Alert.State != d.Picture.Alert.State:
			j.blame(2, "revision-changed", a, "%s showed revision %d as %s, and its download is %s", s.Machine, d.Revision, s.Alert.State, d.Picture.Alert.State)
		}
	}
}

func byID(list record.List) map[string]record.Alert {
	alerts := map[string]record.Alert{}
	for _, a := range list.Alerts {
		alerts[a.ID] = a
	}
	return alerts
}

// checkDeadlines wants a record within five minutes of the alert, or of the link's return (promise 3).
func (j *judge) checkDeadlines() {
	for _, a := range j.alerts {
		from := record.Time(a.Raised)
		for _, f := range j.Faults {
			if f.Type == record.LinkDown && f.From <= from && from < f.To {
				from = f.To
			}
		}
		saved, isSaved := a.first(func(s record.Sighting) bool { return atHQ(s) && s.Alert.Saved() })
		if !isSaved {
			saved.At = j.End
		}
		if saved.At > from+300*record.Second {
			j.blame(3, "no-record-in-time", a, "its five minutes began at %s, and it had no record until %s or later; it is now %s", j.clock(from), j.clock(saved.At), a.State)
		}
	}
}

// checkStorm wants one snapshot for a storm's alerts, but for those that came late (promise 9).
func (j *judge) checkStorm() {
	members := map[string]int{}
	began := map[string]record.Time{}
	var storm record.Time
	for _, a := range j.alerts {
		began[a.Snapshot] = min(earliest(began[a.Snapshot], a.time()), a.time())
		cameLate := record.Time(a.Raised)-a.time() > allowed
		if j.rules[a.Rule].Storm && a.stands() && !cameLate {
			members[a.Snapshot]++
			storm = max(storm, a.time())
		}
	}
	// docs/promises.md gives the longest snapshot as 20 s of alerts.
	const longestSnapshot = 20 * record.Second
	most := 1
	var parts []string
	for _, id := range slices.Sorted(maps.Keys(members)) {
		parts = append(parts, fmt.Sprintf("%d in %q, whose first alert is at %s", members[id], id, j.clock(began[id])))
		if storm-began[id] >= longestSnapshot {
			most = 2
		}
	}
	if len(members) > most {
		j.find(9, "split-storm", 0, "of the alerts raised within a second, there are %s", strings.Join(parts, "; "))
	}
}

// checkMarkers wants no snapshot complete while one of its streams has had no marker (promise 11).
func (j *judge) checkMarkers() {
	for _, f := range j.Faults {
		if f.Type != record.NoMarkers {
			continue
		}
		for _, a := range j.alerts {
			isMuted := func(s api.Stream) bool { return s.Turbine == f.Turbine && j.kindByID[s.Kind].Component == f.Component }
			shown, isComplete := a.first(func(s record.Sighting) bool { return s.Alert.State == api.Complete })
			if isComplete && a.time() > f.From && shown.At < f.To && slices.ContainsFunc(j.dueStreams(a), isMuted) {
				j.blame(11, "complete-without-markers", a, "%s showed it complete at %s, and the markers of its %s were suppressed from %s to %s",
					shown.Machine, j.clock(shown.At), f.Component, j.clock(f.From), j.clock(f.To))
			}
		}
	}
}
