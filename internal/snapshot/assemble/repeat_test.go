package assemble_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAPieceThatRepeatsItsCopyCostsNoJudging(t *testing.T) {
	l := newLone(t, false)
	rows, span := regular(100*ms, l.Window), rel(0, 2*second)
	piece := func(span sample.Span, rows []row) records.Piece {
		p := l.piece(span, rows)
		p.Mark = records.Mark{By: "edge-1", Digest: sample.Digest(must.Get(codec.Decode(p.Data)), span)}
		return p
	}
	first := piece(span, rows)
	for name, c := range map[string]struct {
		later     records.Piece
		isTheSame bool
	}{
		"the same":      {piece(span, rows), true},
		"other samples": {piece(span, without(rows, rel(0, second))), false},
		"another span":  {piece(rel(0, 3*second), rows), false},
	} {
		c.later.Mark.Edition = 7
		var track assemble.Track
		track.Add(must.Get(assemble.Summarize(&first)))
		isAdded := track.Add(must.Get(assemble.Summarize(&c.later)))
		isDisputed := len(assemble.Disputed([]records.Piece{first}, &c.later)) > 0
		if isAdded != c.isTheSame || isDisputed == c.isTheSame {
			t.Errorf("%s: added %v, disputed %v", name, isAdded, isDisputed)
		}
	}
}
