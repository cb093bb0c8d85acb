package source

import (
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// lostArrivals returns, as holes, where a log has lost entries and the farm has only copies that came late.
// Those may be resends, and their times of arrival would then invent a silence.
func lostArrivals(had *keep.Gathered, kind sample.KindID, span sample.Span) (holes []series.Hole) {
	if len(had.Lost) == 0 {
		return nil
	}
	var late, timely sample.Spans
	for i := range had.Entries {
		switch e := &had.Entries[i]; {
		case !e.Kinds.Has(kind):
		case e.Arrived > e.Span.To+series.AliveGap:
			late = late.Add(e.Span)
		default:
			timely = timely.Add(e.Span)
		}
	}
	late = late.Minus(timely).Clip(span)
	for _, loss := range had.Lost {
		if !loss.Kinds.Has(kind) {
			continue
		}
		for _, part := range late.Clip(loss.Span) {
			holes = append(holes, series.Hole{Span: part, Reason: loss.Reason})
		}
		late = late.Minus(sample.Spans{loss.Span})
	}
	return holes
}
