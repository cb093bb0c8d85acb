package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Headquarters finds one sensor's silence by the samples on either side. At the ends of a piece it may have only one of those,
// and with irregular times it needs the steps before them too, which its summaries lack. A report-on-change value that
// is unknown between two restatements leaves no trace at all.

// silenceNotes names the sensors that are silent in a span while others are not.
func silenceNotes(stretch *series.Stretch, span sample.Span) (notes []records.Gap) {
	var sparse sample.Spans
	for _, hole := range stretch.Holes {
		if hole.Some {
			sparse = sparse.Add(hole.Span.Clip(span))
		}
	}
	for _, silence := range stretch.Silences {
		for _, own := range silence.Spans {
			for _, part := range sparse.Clip(own) {
				notes = append(notes, records.NoteOn(silence.First, silence.Count, part, records.Silent))
			}
		}
	}
	return notes
}

// dropPlainSilences leaves out the notes of silences that are long enough for headquarters to see.
func (c *channel) dropPlainSilences(piece *records.Piece) {
	const longestHoldUp = 2 * sample.Second
	piece.Gaps = slices.DeleteFunc(piece.Gaps, func(g records.Gap) bool {
		_, _, reason, _ := g.Sensors()
		return reason == records.Silent && !c.shape.OnChange && g.Unknown.Span.Len() > max(3*c.shape.Period, longestHoldUp)
	})
}
