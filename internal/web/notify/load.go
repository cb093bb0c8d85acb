package notify

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A flood is events that are less than FloodGap apart, for LongestFlood at most.
const FloodGap, LongestFlood = sample.Second, 10 * sample.Second

// Load says how many waiting events go in the next message. A flood goes whole, though only Listed of its alerts are named.
// Anything else shares a message only if that leaves no further alert unnamed.
type Load struct {
	alerts      map[records.AlertID]bool
	added       int
	began, last sample.Time // Of the latest flood, which may be one event.
	// These count what came before that.
	earlierEvents, earlierAlerts int
}

// Add offers the next event. Once it reports false, the load is full, and may also have given back some that it had taken.
func (l *Load) Add(at sample.Time, alerts ...records.AlertID) bool {
	if l.alerts == nil {
		l.alerts, l.began = map[records.AlertID]bool{}, at
	} else if max(at-l.last, l.last-at) >= FloodGap || at-l.began > LongestFlood {
		l.earlierEvents, l.earlierAlerts, l.began = l.added, len(l.alerts), at
	}
	for _, id := range alerts {
		l.alerts[id] = true
	}
	if l.earlierEvents > 0 && len(l.alerts) > max(Listed, l.earlierAlerts) {
		l.added = l.earlierEvents
		return false
	}
	l.added, l.last = l.added+1, at
	return true
}

// Len is how many of the events go in the message. It is at least one, once any has been offered.
func (l *Load) Len() int { return l.added }

// Loads deals alerts into messages, in the order in which something happened to them.
func Loads(ids []records.AlertID, at func(records.AlertID) sample.Time) (loads [][]records.AlertID) {
	ids = slices.SortedFunc(slices.Values(ids), func(a, b records.AlertID) int { return cmp.Or(cmp.Compare(at(a), at(b)), cmp.Compare(a, b)) })
	for len(ids) > 0 {
		var l Load
		for _, id := range ids {
			if !l.Add(at(id), id) {
				break
			}
		}
		loads, ids = append(loads, slices.Clip(ids[:l.Len()])), ids[l.Len():]
	}
	return loads
}
