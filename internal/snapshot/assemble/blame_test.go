package assemble_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Each piece notes only its own part of a farm's stop. The last part of the silence here is too short to lack a sample.
func TestASilenceIsListedAlikeWhereverItsPiecesEnd(t *testing.T) {
	l := newLone(t, false)
	rows, down := without(withoutNumbers(regular(100*ms, l.Window)), rel(0, 5*second)), rel(second, 6*second)
	listed := func(ends ...sample.Time) string {
		var pieces []records.Piece
		from := l.Window.From
		for _, to := range append(ends, l.Window.To) {
			piece := l.piece(sample.Span{From: from, To: to}, rows)
			if part := down.Clip(piece.Span); !part.Empty() {
				piece.Gaps = []records.Gap{records.Note(part, records.FarmDown)}
			}
			pieces, from = append(pieces, piece), to
		}
		return describe(assembled(t, l.Scope, store{l.place: pieces}).Missing)
	}
	const want = "farm_down 1+6 1000..5100; source_silent 1+6 0..1000"
	for _, ends := range [][]sample.Time{nil, {rel(0, 5099*ms).To}, {rel(0, 500*ms).To, rel(0, 2*second).To, rel(0, 5050*ms).To}} {
		if got := listed(ends...); got != want {
			t.Errorf("in %d pieces it lacks %q", len(ends)+1, got)
		}
	}
}
