package trending

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
)

// rest sums the samples that have come since a row was made. If the logs have dropped some that the row has,
// summing again can't give the whole, and these are added to it instead.
type rest struct {
	*tally
	came      sample.Span // The arrivals that count. Its end is the next row's version.
	isDropped bool
	// isLostEverywhere says that no edge may have some, since a budget has dropped them or disk images lack them.
	isLostEverywhere bool
}

// restOf returns nil unless a farm has made the stored row.
func restOf(table *route.Table, id rowID, stored *trend.Row, now sample.Time) *rest {
	if !slices.ContainsFunc(stored.Stats, func(s trend.Stat) bool { return s.Count > 0 && !s.Imported }) {
		return nil
	}
	return &rest{tally: newTally(table, id), came: sample.Span{From: sample.Time(stored.Version) * sample.Millisecond, To: now - now%sample.Millisecond}}
}

// take adds a span within one minute. It leaves out every time that the row may have, since that may have been sent again.
func (r *rest) take(span sample.Span, found *log.Found) {
	var had sample.Spans
	for _, loss := range found.Lost {
		if loss.Kinds.Has(r.kind) {
			had, r.isDropped = had.Add(loss.Span), true
			r.isLostEverywhere = r.isLostEverywhere || loss.Reason == records.HoldFull || loss.Reason == records.OutboxFull
		}
	}
	var late []log.Entry
	for _, e := range found.Entries {
		switch {
		case !e.Kinds.Has(r.kind):
		case e.Arrived <= r.came.From:
			had = had.Add(e.Span)
		case e.Arrived <= r.came.To:
			late = append(late, e)
		}
	}
	r.through = span.From
	r.turnToMinute()
	for _, part := range had.Holes(span) {
		r.addOwn(late, found.Entries, part)
	}
}

// complete gives a row the stored one's values with the rest, where those are of more samples. It reports whether any are.
func (r *rest) complete(row, stored *trend.Row) (isUsed bool) {
	if r == nil || !r.isDropped {
		return false
	}
	for sensor, late := range r.row().Stats {
		if was := stored.Stat(sensor); late.Count > 0 && !was.Imported && was.Count+late.Count > row.Stats[sensor].Count {
			var sum trend.Sum
			sum.AddStat(r.scale, was)
			sum.AddStat(r.scale, late)
			row.Stats[sensor], isUsed = sum.Stat(r.scale), true
		}
	}
	return isUsed
}
