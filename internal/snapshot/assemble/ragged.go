package assemble

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// joinOpenGap takes a flaw of some periodic sensors. A message may end between two sensors, so a silence
// that runs into an open gap within a span is no better known than that gap.
func (t *Track) joinOpenGap(h Hole, span sample.Span) Hole {
	if h.Detail != silentWords {
		return h
	}
	around := sample.Span{From: h.Span.From - 1, To: h.Span.To + 1}.Clip(span)
	for _, g := range t.gaps {
		if !g.Open || g.Span.Clip(around).Empty() {
			continue
		}
		if g.Reason != NotArrived || h.Span.Len() > longestStall { // A dead sensor has nothing on its way.
			g = records.Gap{Reason: records.SourceSilent, Open: true}
		}
		h.Reason, h.Detail, h.Open = g.Reason, wordsOf(g), true
	}
	return h
}
