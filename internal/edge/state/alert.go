package state

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// keptAlerts is how many finished alerts a farm remembers. Headquarters keeps them all.
const keptAlerts = 20_000

// Alert is an alert and what headquarters has said of it. It is replaced, never changed.
type Alert struct {
	records.Alert
	Watch    int
	Skips    []records.Skip `cbor:",omitempty"` // Of the event that raised it.
	AtHQ     bool           `cbor:",omitempty"` // Headquarters has some Rev of it.
	State    records.State  `cbor:",omitempty"`
	Revision int            `cbor:",omitempty"`
	Saved    sample.Time    `cbor:",omitempty"`
}

// Sent says that headquarters has acknowledged one revision of an alert.
type Sent struct {
	_     struct{} `cbor:",toarray"`
	Alert records.AlertID
	Rev   int
}

func (a *applier) update(id records.AlertID, change func(*Alert)) {
	before := a.Alerts[id]
	if before == nil {
		return
	}
	after := *before
	change(&after)
	a.Alerts[id] = &after
	a.Changes.Alerts = append(a.Changes.Alerts, AlertChange{before, &after})
}

// revise is update for a change that headquarters must hear of.
func (a *applier) revise(id records.AlertID, change func(*Alert)) {
	a.update(id, func(alert *Alert) {
		change(alert)
		alert.Rev++
		a.Unsent[id] = true
	})
}

func (a *applier) sent(s Sent) {
	a.update(s.Alert, func(alert *Alert) {
		alert.AtHQ = true
		if alert.Rev == s.Rev {
			delete(a.Unsent, s.Alert)
		}
	})
}

func (a *applier) verdict(v records.Verdict) {
	for _, id := range v.Alerts {
		if have := a.Alerts[id]; have != nil && have.State != records.Complete && v.Revision >= have.Revision {
			a.update(id, func(alert *Alert) { alert.State, alert.Revision, alert.Saved = v.State, v.Revision, v.Saved })
		}
	}
}

func (a *applier) act(action records.Action) {
	alert := a.Alerts[action.Alert]
	if alert == nil {
		return
	}
	if action.Clear && alert.Cleared == 0 {
		a.clearByHand(alert, action.By)
	}
	if !a.Alerts[action.Alert].Shows(action) {
		a.revise(action.Alert, func(alert *Alert) { alert.Take(action) })
	}
}

// clearByHand clears an alert, with the milder ones before it in its episode. A graver one
// that came after it stays, and so does the episode: the person may never have seen that.
func (a *applier) clearByHand(alert *Alert, by string) {
	for _, line := range a.Lines {
		episode := line.Episodes[alert.Key]
		through := slices.Index(episode.Alerts, alert.ID()) + 1
		if through == 0 {
			continue
		}
		a.clearAlerts(episode.Alerts[:through], a.now, by)
		episode.Alerts = episode.Alerts[through:]
		if len(episode.Alerts) == 0 {
			episode.Ends = max(a.now, episode.Time)
			a.Clears++
			line.ByHand[0]++
			line.ByHand[alert.Key.Turbine]++
			a.Changes.Routing = true
		}
		line.Episodes[alert.Key] = episode
	}
}

func (a *applier) shelve(shelf records.Shelf) {
	const keepExpired = 7 * 24 * sample.Hour // Long enough for headquarters to hear how it ended.
	if slices.ContainsFunc(a.Shelves, func(s records.Shelf) bool { return s.ID == shelf.ID && s.Changed >= shelf.Changed }) {
		return
	}
	a.Shelves = append(slices.DeleteFunc(slices.Clone(a.Shelves), func(s records.Shelf) bool {
		return s.ID == shelf.ID || a.now-s.Until > keepExpired
	}), shelf)
}

// prune forgets the oldest finished alerts, and the episodes that cleared long ago.
func (a *applier) prune() {
	const every = 256 // Ledger entries.
	if a.index%every != 0 {
		return
	}
	a.forgetEnded()
	excess := len(a.Order) - keptAlerts
	a.Order = slices.DeleteFunc(a.Order, func(id records.AlertID) bool {
		alert := a.Alerts[id]
		if excess <= 0 || alert.Cleared == 0 || alert.State == "" || a.Unsent[id] || a.Cuts[alert.Snapshot] != nil {
			return false
		}
		excess--
		delete(a.Alerts, id)
		return true
	})
	lowest := map[int]sample.Time{}
	for _, w := range a.Watches {
		if have, ok := lowest[w.Line]; !ok || w.lowestWaiver() < have {
			lowest[w.Line] = w.lowestWaiver()
		}
	}
	for id, line := range a.Lines {
		maps.DeleteFunc(line.Episodes, func(_ plan.Key, e Episode) bool {
			return (e.Severity == 0 || e.Ends != 0) && max(e.Time, e.Ends) < lowest[id]
		})
	}
}
