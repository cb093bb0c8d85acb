package assemble_test

import (
	"errors"
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestALaterReadHasAllOfTheFirstOrFails(t *testing.T) {
	window := sample.Span{From: 100, To: 200}
	upTo := func(to sample.Time, gaps ...records.Gap) []records.Piece {
		return []records.Piece{{Span: sample.Span{From: window.From, To: to}, Gaps: gaps, Data: []byte("samples")}}
	}
	first := upTo(150)
	for name, later := range map[string]struct {
		pieces []records.Piece
		want   error
	}{
		"longer":      {upTo(160), nil},
		"shorter":     {upTo(140), assemble.ErrOutOfReach},
		"empty":       {nil, assemble.ErrOutOfReach},
		"with a hole": {upTo(160, records.Gap{Span: sample.Span{From: 110, To: 120}, Reason: records.EdgesAway}), assemble.ErrOutOfReach},
	} {
		for _, room := range []int{0, 100} {
			answer := first
			source := assemble.Steady(func(assemble.Place, sample.Span) ([]records.Piece, error) { return answer, nil }, room)
			must.Get(source.Pieces(assemble.Place{}, window))
			answer = later.pieces
			got, err := source.Pieces(assemble.Place{}, window)
			if room == 0 && !errors.Is(err, later.want) || room > 0 && !reflect.DeepEqual(got, first) {
				t.Errorf("%s, with room for %d bytes: %v, %v", name, room, got, err)
			}
		}
	}
}
