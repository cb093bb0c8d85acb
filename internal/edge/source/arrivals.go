package source

import (
	"github.com/windsnap/windsnap/internal/edge/keep"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// lostArrivals returns, as holes, where a log has lost entries and the farm has only copies that came late.
// Those may be resends, and their times of arrival would then invent a silence.
// So would the lack of any copy, where a budget has dropped what an edge heard while it was alone.
func lostArrivals(had *keep.Gathered, kind sample.KindID, span sample.Span) (holes []series.Hole) {
	if len(had.Lost) == 0 {
		return nil
	}
	var late, timely, kept sample.Spans
	for i := range had.Entries {
		e := &had.Entries[i]
		if !e.Kinds.Has(kind) {
			continue
		}
		if kept = e.Cover(kept); e.Arrived > e.Span.To+series.AliveGap {
			late = late.Add(e.Span)
		} else {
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
		if loss.Reason != records.HoldFull && loss.Reason != records.OutboxFull {
			continue
		}
		for _, part := range kept.Holes(loss.Span.Clip(span)) {
			holes = append(holes, series.Hole{Span: part, Reason: loss.Reason, OfArrivals: true})
		}
		kept = kept.Add(loss.Span)
	}
	return holes
}
