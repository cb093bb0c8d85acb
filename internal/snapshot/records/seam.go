package records

import "github.com/windsnap/windsnap/internal/sample"

// Seam is where a piece has some sensors silent next to an open gap, as when a gateway's message ends between two sensors.
type Seam struct {
	_     struct{} `cbor:",toarray"`
	Group sample.Group
	// Border is the gap's nearest instant.
	Span, Border sample.Span
}

// Seams lists those of a piece.
func (p *Piece) Seams() (seams []Seam) {
	var silent sample.Spans
	for _, note := range p.Gaps {
		if _, _, reason, _ := note.Sensors(); reason == Silent {
			silent = silent.Add(note.Unknown.Span)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	open := p.Settled().Holes(p.Span)
	for _, span := range silent {
		for _, border := range [...]sample.Span{{From: span.From - 1, To: span.From}, {From: span.To, To: span.To + 1}} {
			if open.Meets(border) {
				seams = append(seams, Seam{Group: p.Group, Span: span, Border: border})
			}
		}
	}
	return seams
}
