package level3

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
	if action.Clear && alert.Cleared == 0 && a.Tasks[alert.Slot] != nil {
		a.clearByHand(alert, action)
	}
	if !a.Alerts[action.Alert].HasLike(action) {
		a.revise(action.Alert, func(alert *Alert) { alert.Take(action) })
	}
}

// clearByHand clears an alert, with those before it in its episode that are no graver.
// Any other stays, and so does the episode: the person may never have seen that.
func (a *applier) clearByHand(named *Alert, action records.Action) {
	at := max(named.Time, min(action.At, a.now), a.now-backdateLimit)
	for _, dated := range a.Tasks[named.Slot].Alerts {
		alert := a.Alerts[dated.ID]
		isGraver := alert.Severity > named.Severity && a.Level >= Level3
		if alert.Key == named.Key && alert.Time <= named.Time && alert.Cleared == 0 && !isGraver {
			a.revise(dated.ID, func(alert *Alert) { alert.stop(at, action.By) })
		}
	}
	a.doubt(a.slotAt(named, at), at)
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
