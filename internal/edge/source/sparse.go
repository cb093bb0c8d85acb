package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Headquarters finds one sensor's silence by the samples on either side. At the ends of a piece it may have only one of those.

// sparseNotes returns a note for each part of a span in which some periodic sensors are silent, and others are not.
func (c *channel) sparseNotes(holes []series.Hole, span sample.Span) (notes []records.Gap) {
	for _, hole := range holes {
		if part := hole.Span.Clip(span); hole.Some && !c.shape.OnChange && !part.Empty() {
			notes = append(notes, records.Note(part, records.Sparse))
		}
	}
	return notes
}

// dropPlainNotes leaves out those that headquarters has no need of: it has both sides, or the silence is long enough to see.
func (c *channel) dropPlainNotes(piece *records.Piece) {
	const plainAfter = 3 // Periods.
	piece.Gaps = slices.DeleteFunc(piece.Gaps, func(g records.Gap) bool {
		if !g.IsNote() || g.Reason != records.Sparse {
			return false
		}
		span := g.Unknown.Span
		return span.From > piece.Span.From && span.To < piece.Span.To || span.Len() > plainAfter*c.shape.Period
	})
}
