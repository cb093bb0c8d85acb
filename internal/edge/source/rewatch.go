package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A watch whose first samples are late can't tell a delay from a slow clock. That is common when an edge has failed, since
// lanes then move while their gateways are held up. But the new primary was the standby, and its log shows what came before.

// longestHoldUp bounds that read, for which the lane's live entries wait.
const longestHoldUp = 10 * sample.Second

// unwatchedBefore returns what led up to a late entry that is the first of some channel, from the last that came on time.
func (l *lane) unwatchedBefore(e *log.Entry) (before []*log.Entry) {
	if late := e.Arrived - e.Span.From; e.Flags != 0 || late <= dating.Tolerance || late > longestHoldUp {
		return nil
	}
	var kinds sample.Kinds
	var began sample.Time
	for kind := range e.Kinds.All() {
		if c := l.channel(kind); c != nil && c.watched == 0 && !c.shape.OnChange && len(c.readers) == 0 {
			kinds, began = kinds.Or(sample.KindsOf(kind)), max(began, sample.At(c.began))
		}
	}
	if kinds == "" {
		return nil
	}
	query := log.Query{Turbine: l.turbine, Kinds: kinds, Span: sample.Span{From: e.Span.From - dating.Tolerance, To: e.Arrived}, Arrived: true}
	entries := l.Keeper.Local(query).Entries
	if slices.ContainsFunc(entries, func(had log.Entry) bool { return had.Flags&log.Void != 0 }) {
		return nil
	}
	for _, had := range series.InOrderOfArrival(entries) {
		isResend := had.Arrived > began && !dating.OnTime(had.Arrived-had.Span.From, 0) // Any other would have begun the watch.
		if had.Flags == 0 && had.Arrived < e.Arrived && !isResend && (len(before) > 0 || dating.OnTime(had.Arrived-had.Span.To, 0)) {
			before = append(before, new(had.Only(kinds)))
		}
	}
	return before
}
