package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
)

// The next primary records a second that only another edge has, and that edge then goes for good.
func TestAPieceHasNothingThatWentWithAnotherEdge(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 50)
		f.runUntil(52)
		if _, err := f.machines["a"].Log.Append(edgetest.Batch(1, f.span(50, 51))); err != nil {
			t.Fatal(err)
		}
		f.Evict("a")
		f.route("b", "c")
		f.stream(51, 60)
		f.machines["a"].Stop()
		f.Evict("a")
		f.route("b", "c")
		f.stream(60, 75)
		f.wantPiece(f.span(45, 55), 0, f.span(45, 50), f.span(51, 55))
	})
}
