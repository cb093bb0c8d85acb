package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// backdateLimit is how long ago a clear by hand can take effect, if it was made while the link was down.
// A fault that has lasted since then rings again, and the log must still have that window.
const backdateLimit = 30 * sample.Minute

func (a *applier) act(action records.Action) {
	alert := a.Alerts[action.Alert]
	if alert == nil {
		return
	}
	if action.Clear && (alert.Cleared == 0 || a.wasSeenActive(alert, action)) && (a.Tasks[alert.Slot] != nil || alert.OnTrends) {
		a.clearByHand(alert, action)
	}
	if alert = a.Alerts[action.Alert]; !alert.HasLike(action) || a.logic >= Logic5 && !alert.Shows(action) {
		a.revise(action.Alert, func(alert *Alert) { alert.Take(action) })
	}
}

// wasSeenActive reports whether a clear has crossed with its alert's withdrawal. It then counts for any alert in that one's place.
// Nobody who sees an alert as ended can clear it but to add a note.
func (a *applier) wasSeenActive(alert *Alert, action records.Action) bool {
	return a.logic >= Logic5 && alert.ClearedBy == withdrawal && !alert.OnTrends && (action.Note == "" || action.At <= alert.Cleared)
}

// clearByHand clears an alert, with those before it in its episode that are no graver.
// Any other stays, and so does the episode: the person may never have seen that.
// Nor have they seen what had yet to arrive, so a late source's clear is dated as its newest samples are.
func (a *applier) clearByHand(named *Alert, action records.Action) {
	lag := a.lagBehind(named)
	at := max(named.Time, min(action.At, a.now)-lag, a.now-backdateLimit)
	for _, alert := range a.episodeOf(named) {
		isGraver := alert.Severity > named.Severity
		if alert.Key == named.Key && alert.Time <= named.Time && (alert.Cleared == 0 || alert == named) && !isGraver {
			a.revise(alert.ID(), func(alert *Alert) {
				alert.stop(at, action.By)
				alert.StoppedLag = lag
			})
			a.noteClear(a.Alerts[alert.ID()])
		}
	}
	if !named.OnTrends {
		a.doubt(a.slotAt(named, at), at)
	}
}

func (a *applier) shelve(shelf records.Shelf) {
	if slices.ContainsFunc(a.Shelves, func(s records.Shelf) bool { return s.ID == shelf.ID && s.Changed >= shelf.Changed }) {
		return
	}
	spent := a.spentShelves()
	a.Shelves = append(slices.DeleteFunc(slices.Clone(a.Shelves), func(s records.Shelf) bool {
		return s.ID == shelf.ID || slices.Contains(spent, s)
	}), shelf)
}

// spentShelves returns those that ended long ago, and that no remembered alert cleared under.
func (a *applier) spentShelves() records.Shelves {
	const keepExpired = 7 * 24 * sample.Hour // Long enough for headquarters to hear how it ended.
	spent := slices.DeleteFunc(slices.Clone(a.Shelves), func(s records.Shelf) bool { return a.now-s.Until <= keepExpired })
	for _, alert := range a.Alerts {
		if len(spent) == 0 || a.logic < Logic5 {
			break
		}
		spent = slices.DeleteFunc(spent, func(s records.Shelf) bool { return records.Shelves{s}.Cover(&alert.Alert, a.now) })
	}
	return spent
}
