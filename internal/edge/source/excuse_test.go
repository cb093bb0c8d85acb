package source

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The piece begins after the last sample before a blackout, when only some sensors were overdue.
func TestAPieceWithNoSamplesStillSaysWhySomeSensorsAreSilent(t *testing.T) {
	piece := records.Piece{Span: sample.Span{From: 10, To: 90}, Gaps: []records.Gap{{Span: sample.Span{From: 20, To: 90}, Reason: records.SourceSilent, Open: true}}}
	excuse(&piece, sample.Spans{{From: 5, To: 95}}, records.FarmDown)
	if !slices.ContainsFunc(piece.Gaps, func(g records.Gap) bool { return g.IsNote() && g.Reason == records.FarmDown && g.Unknown.Span.Has(15) }) {
		t.Errorf("it says %+v", piece.Gaps)
	}
}

// A blackout ends the connection that vouched for a value.
func TestADoubtedValueIsTheFarmsGapWhileItWasDown(t *testing.T) {
	down := sample.Span{From: 20, To: 50}
	piece := records.Piece{Span: sample.Span{From: 10, To: 90}, Gaps: []records.Gap{{Span: down, Reason: records.SourceSilent, Open: true, Doubted: true}}}
	excuse(&piece, sample.Spans{down}, records.FarmDown)
	if want := []records.Gap{{Span: down, Reason: records.FarmDown, Open: true, Doubted: true}}; !slices.Equal(piece.Gaps, want) {
		t.Errorf("it says %+v", piece.Gaps)
	}
}
