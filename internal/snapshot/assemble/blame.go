package assemble

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// blame gives the silences in some holes the reasons that the farm has noted for those times.
func blame(holes []Hole, notes []records.Gap) []Hole {
	for _, note := range notes {
		lost := note.Unknown.Span
		var blamed []Hole
		for _, h := range holes {
			if h.Reason != records.SourceSilent || h.Span.Clip(lost).Empty() {
				blamed = append(blamed, h)
				continue
			}
			for _, span := range (sample.Spans{lost}).Holes(h.Span) {
				blamed = append(blamed, h.within(span))
			}
			h.Reason, h.Detail = note.Reason, cmp.Or(note.Detail, Words(note.Reason))
			blamed = append(blamed, h.within(h.Span.Clip(lost)))
		}
		holes = blamed
	}
	return holes
}

// outOfSet returns notes of the times before an import added a sensor by raising its kind's count, and of those in which it was retired.
func (t *Track) outOfSet(sensor int) (notes []records.Gap) {
	var out sample.Spans
	for count, spans := range t.counts {
		if count <= sensor {
			out = out.Union(spans)
		}
	}
	for _, span := range out {
		notes = append(notes, records.Note(span, records.NotInCatalogue))
	}
	return notes
}

// within returns the part of a hole that lies in a span.
func (h Hole) within(span sample.Span) Hole {
	if span.From > h.Span.From {
		h.Test.After = max(h.Test.After, span.From)
	}
	if span.To < h.Span.To {
		h.Test.Before = min(h.Test.Before, span.To)
	}
	h.Span = span
	return h
}
