package uplink

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A gateway's message may end between two sensors. A piece then has some sensors silent for a moment, next to an open gap.
// Headquarters takes such a silence for final. So if the gap were filled first, it would blame them for samples that the farm has.

// seamPatience ends the wait for a seam that no late sample bears on, and that will therefore never be sent again.
const seamPatience = 30 * sample.Second

// seam is such a moment, of which headquarters has had no later edition.
type seam struct {
	span    sample.Span
	edition uint64
	// border is the gap's nearest instant.
	border       sample.Span
	awaitedSince sample.Time
}

// noteSeams takes a piece that is being sent.
func (sh *shipped) noteSeams(piece *records.Piece, edition uint64) {
	var silent sample.Spans
	for _, note := range piece.Gaps {
		if _, _, reason, _ := note.Sensors(); reason == records.Silent {
			silent = silent.Add(note.Unknown.Span)
		}
	}
	if len(silent) == 0 {
		return
	}
	open := piece.Settled().Holes(piece.Span)
	for _, span := range silent {
		for _, border := range [...]sample.Span{{From: span.From - 1, To: span.From}, {From: span.To, To: span.To + 1}} {
			if open.Meets(border) {
				sh.seams = append(sh.seams, seam{span: span, edition: edition, border: border})
			}
		}
	}
}

// closeSeams takes spans whose samples headquarters has saved in some edition.
func (sh *shipped) closeSeams(spans sample.Spans, edition uint64) {
	sh.seams = slices.DeleteFunc(sh.seams, func(s seam) bool { return s.edition < edition && spans.Meets(s.span) })
}

// putOffForSeam has a piece taken again in a while if it fills the gap next to a seam, and reports whether it did.
func (s *scheduler) putOffForSeam(p *pull, piece *records.Piece, now sample.Time) bool {
	sh := s.group(p.group)
	for i := range sh.seams {
		next := &sh.seams[i]
		if !piece.Filled().Meets(next.border) || !piece.Span.Clip(next.span).Empty() {
			continue
		}
		if next.awaitedSince = cmp.Or(next.awaitedSince, now); now < next.awaitedSince+seamPatience || !sh.saved.Covers(next.span) {
			s.retry(p, sample.Spans{p.span}, now+sample.Second)
			return true
		}
	}
	return false
}
