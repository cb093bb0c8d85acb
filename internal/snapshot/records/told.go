package records

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Undated is an open gap of which a farm's last word to headquarters was NotDated.
type Undated struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	Gap   Gap
}

// Undates returns such gaps of a group as they are after one more of its pieces.
func (p *Piece) Undates(gaps []Gap) []Gap {
	gaps = CutGaps(gaps, sample.Spans{p.Span})
	for _, gap := range p.Gaps {
		if gap.Open && gap.Reason == NotDated && !gap.Span.Empty() {
			gaps = append(gaps, Gap{Span: gap.Span, Reason: gap.Reason, Detail: gap.Detail, Open: true})
		}
	}
	return gaps
}

// CutGaps returns the parts of some gaps that lie outside some spans.
func CutGaps(gaps []Gap, spans sample.Spans) []Gap {
	if !slices.ContainsFunc(gaps, func(g Gap) bool { return spans.Meets(g.Span) }) {
		return gaps
	}
	var out []Gap
	for _, g := range gaps {
		for _, g.Span = range spans.Holes(g.Span) {
			out = append(out, g)
		}
	}
	return out
}
