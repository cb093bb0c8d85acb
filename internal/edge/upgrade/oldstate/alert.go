package oldstate

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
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

func (a *applier) update(id records.AlertID, change func(*Alert)) {
	before := a.Alerts[id]
	if before == nil {
		return
	}
	after := *before
	change(&after)
	a.Alerts[id] = &after
}

// revise is update for a change that headquarters must hear of.
func (a *applier) revise(id records.AlertID, change func(*Alert)) {
	a.update(id, func(alert *Alert) {
		change(alert)
		alert.Rev++
		a.Unsent[id] = true
	})
}

func (a *applier) sent(s level3.Sent) {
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
	switch {
	case alert == nil:
	case !action.Clear && alert.Ack == nil:
		a.revise(action.Alert, func(alert *Alert) { alert.Ack = &action.Ack })
	case action.Clear && alert.Cleared == 0:
		for _, line := range a.Lines {
			if episode := line.Episodes[alert.Key]; slices.Contains(episode.Alerts, action.Alert) {
				a.clearAlerts(episode.Alerts, a.now, action.By)
				episode.Alerts, episode.Ends = nil, max(a.now, episode.Time)
				line.Episodes[alert.Key] = episode
				a.Clears++
			}
		}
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
