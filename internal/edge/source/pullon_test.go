package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
)

func TestAPieceGoesOnAsFarAsItsChannelHasCome(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 50)
		for _, c := range []struct{ from, least, through, want sample.Time }{{10, 20, 30, 30}, {30, 45, 70, 50}} {
			piece, mark, err := f.stages["c"].PullOn(f.t.Context(), nacelle, f.span(c.from, c.least), f.at(c.through), 0)
			if err != nil || piece.Span != f.span(c.from, c.want) {
				t.Fatalf("from %d s, the piece has %v s, and the error %v", c.from, piece.Span.Len().Seconds(), err)
			}
			runs, _ := codec.Decode(piece.Data)
			if f.wantSamples(runs, piece.Span); mark.Digest != sample.Digest(runs, piece.Span) {
				t.Errorf("its mark is %+v", mark)
			}
		}
	})
}
