package source

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// nameGaps gives a piece's silences the words for the gaps that the edges' own connections to the turbine have had.
// Those go by when messages came, so each counts for a little more than its span.
func nameGaps(piece *records.Piece, known []records.Gap, period sample.Time) {
	for _, own := range known {
		span := piece.Span.Clip(sample.Span{From: own.Span.From - period - sample.Second, To: own.Span.To + period})
		if span.Empty() {
			continue
		}
		for i := range piece.Gaps {
			if gap := &piece.Gaps[i]; gap.Reason == records.SourceSilent && !gap.Span.Clip(span).Empty() {
				gap.Detail = own.Detail
			}
		}
		if piece.Filled().Meets(span) { // Only headquarters finds the silences of single sensors.
			note := records.Note(span, records.SourceSilent)
			note.Detail = own.Detail
			piece.Gaps = append(piece.Gaps, note)
		}
	}
}
