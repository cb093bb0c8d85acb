package source

import (
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Headquarters finds one sensor's silence by the samples on either side. At the ends of a piece it may have only one of those,
// and with irregular times it needs the steps before them too, which its summaries lack.

// sparseNotes returns a note for each part of a span in which some periodic sensors are silent, and others are not.
func (c *channel) sparseNotes(holes []series.Hole, span sample.Span) (notes []records.Gap) {
	for _, hole := range holes {
		if part := hole.Span.Clip(span); hole.Some && !c.shape.OnChange && !part.Empty() {
			notes = append(notes, records.Note(part, records.Sparse))
		}
	}
	return notes
}

// sortNotes keeps as Sparse only the short silences at a piece's ends, and leaves out those that are long enough for headquarters to see.
func (c *channel) sortNotes(piece *records.Piece) {
	const longestHoldUp = 2 * sample.Second
	short := 3 * c.shape.Period
	var gaps []records.Gap
	for _, g := range piece.Gaps {
		if !g.IsNote() || g.Reason != records.Sparse {
			gaps = append(gaps, g)
			continue
		}
		span := g.Unknown.Span
		isInside := span.From > piece.Span.From && span.To < piece.Span.To
		switch {
		case span.Len() <= short && !isInside:
			gaps = append(gaps, g)
		case span.Len() <= max(short, longestHoldUp):
			gaps = append(gaps, records.Note(span, records.Paused))
		}
	}
	piece.Gaps = gaps
}
