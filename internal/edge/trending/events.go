package trending

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/events"
)

// A tally of codes, states or switches also keeps their event log. That has the same samples as the sums, minute by minute.

// holdOf returns that of a group's event log, or zero if it has none.
func holdOf(table *route.Table, shape series.Shape) sample.Time {
	switch {
	case !table.Catalog.Kinds[shape.Kind].HasEvents():
		return 0
	case shape.OnChange:
		return plan.Stale
	}
	return plan.StaleAt(shape.Period)
}

func sightOf(v float64, q sample.Quality) events.Sight {
	if !trend.IsGood(v, q) {
		return events.Bad
	}
	return events.Good
}

// noteHeld notes a report-on-change group's whole period, as far as that lies within some spans.
func (t *tally) noteHeld(stretch *series.Stretch, within sample.Spans) {
	if t.hold == 0 {
		return
	}
	within = within.Clip(t.period.Span())
	doubts := slices.DeleteFunc(slices.Clone(stretch.Caveats), func(c records.Caveat) bool { return c.Unsure == "" })
	for r := range sample.Runs(stretch.Runs) {
		for row := range r.Count {
			at := r.Time(row)
			if !within.Meets(sample.Span{From: at - 1, To: at}) {
				continue
			}
			for column := range min(r.Sensors, len(t.sums)-r.First) {
				sensor, v, q := r.First+column, r.Value(row, column), r.QualityAt(row, column)
				sight := sightOf(v, q)
				if sight == events.Good && q&sample.Restated != 0 && slices.ContainsFunc(doubts, func(c records.Caveat) bool { return c.Has(sensor) && c.Span.Has(at) }) {
					sight = events.Unsure
				}
				t.log.Note(sensor, at, v, sight)
			}
		}
	}
}

// eventsAfter returns the encoded log that is to follow a stored row's. Unless samples have been moved away,
// it keeps what that has of a time which the logs have since dropped.
func (t *tally) eventsAfter(old *trend.Row, mayShrink bool) []byte {
	all := events.NewLog(t.hold, t.shape.Sensors)
	for minute := range t.logs {
		if t.byMinute[minute] != nil {
			all.Extend(&t.logs[minute])
		}
	}
	switch {
	case t.hold == 0, old.Events == nil && all.Stays() == 0:
		return old.Events
	case mayShrink:
		return all.Append(nil)
	}
	return events.Fill(all.Append(nil), old.Events, func(int) bool { return false })
}
