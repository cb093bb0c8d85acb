package assemble

import (
	"errors"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// ErrOutOfReach reports samples that a picture has counted on, and that its source no longer gives.
var ErrOutOfReach = errors.New("some of the samples have gone out of reach meanwhile: ask again")

// Steady is for one picture of a source that can lose reach of samples. The picture lists what is missing from
// one read, and serves samples from a later one. So first answers are given again, as long as they fit in
// some bytes. Any other answer must have all that an earlier one had, or the read fails.
func Steady(read PieceFunc, room int) PieceFunc {
	type question struct {
		place Place
		span  sample.Span
	}
	var mu sync.Mutex
	kept, filled := map[question][]records.Piece{}, map[Place]sample.Spans{}
	return func(place Place, span sample.Span) ([]records.Piece, error) {
		mu.Lock()
		pieces, isKept := kept[question{place, span}]
		earlier := filled[place]
		mu.Unlock()
		if isKept {
			return slices.Clone(pieces), nil
		}
		pieces, err := read(place, span)
		if err != nil {
			return nil, err
		}
		size, has := 0, sample.Spans(nil)
		for i := range pieces {
			size, has = size+len(pieces[i].Data), has.Union(pieces[i].Filled())
		}
		if slices.ContainsFunc(earlier, func(had sample.Span) bool { return !has.Covers(had.Clip(span)) }) {
			return nil, ErrOutOfReach
		}
		mu.Lock()
		defer mu.Unlock()
		if filled[place] = has.Union(filled[place]); size <= room {
			kept[question{place, span}], room = slices.Clone(pieces), room-size
		}
		return pieces, nil
	}
}
