package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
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

// The first primary has yet to learn that it was given up, and records an old value. Later it gets its lane back.
func TestAPieceHasNothingThatAnEarlierTenureRecorded(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 7)
		f.runUntil(40)
		for _, stages := range f.stages {
			stages.SetWanted(state.Pins{nacelle: {f.span(10, 70)}}, 0)
		}
		f.runUntil(45)
		f.Evict("a")
		f.route("b", "c")
		f.runUntil(46)
		f.change(f.at(46), 8)
		f.runUntil(52)
		f.route("a")
		f.readmit("a", edges...)
		f.runUntil(75)
		piece, _, err := f.stages["c"].Pull(f.t.Context(), nacelle, f.span(48, 51), 0)
		if err != nil {
			f.t.Fatal(err)
		}
		var got []float64
		for run := range sample.Runs(must.Get(codec.Decode(piece.Data))) {
			for _, p := range run.AppendPoints(nil, 0) {
				got = append(got, p.Value)
			}
		}
		if !slices.Equal(got, []float64{8, 8, 8}) {
			t.Errorf("it has %v", got)
		}
	})
}
