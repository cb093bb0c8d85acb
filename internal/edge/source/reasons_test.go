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
	giveReasons(&piece, []cause{{Spans: sample.Spans{{From: 5, To: 95}}, Reason: records.FarmDown, OfSensors: true}}, sample.Now())
	if !slices.ContainsFunc(piece.Gaps, func(g records.Gap) bool { return g.IsNote() && g.Reason == records.FarmDown && g.Unknown.Span.Has(15) }) {
		t.Errorf("it says %+v", piece.Gaps)
	}
}

// A blackout ends the connection that vouched for a value.
func TestADoubtedValueIsTheFarmsGapWhileItWasDown(t *testing.T) {
	down := sample.Span{From: 20, To: 50}
	piece := records.Piece{Span: sample.Span{From: 10, To: 90}, Gaps: []records.Gap{{Span: down, Reason: records.SourceSilent, Open: true, Doubted: true}}}
	giveReasons(&piece, []cause{{Spans: sample.Spans{down}, Reason: records.FarmDown, OfSensors: true}}, sample.Now())
	if want := []records.Gap{{Span: down, Reason: records.FarmDown, Open: true, Doubted: true}}; !slices.Equal(piece.Gaps, want) {
		t.Errorf("it says %+v", piece.Gaps)
	}
}

func TestEachPartOfASilenceGetsTheFirstReasonThatIsTrueOfIt(t *testing.T) {
	gap := func(from, to sample.Time, reason records.Reason) records.Gap {
		return records.Gap{Span: sample.Span{From: from, To: to}, Reason: reason, Open: true}
	}
	piece := records.Piece{Span: sample.Span{From: 10, To: 90}, Gaps: []records.Gap{gap(10, 90, records.SourceSilent)}}
	giveReasons(&piece, []cause{
		{Spans: sample.Spans{{From: 20, To: 70}}, Reason: records.EdgesAway},
		{Spans: sample.Spans{{From: 60, To: 80}}, Reason: records.NotInCatalogue},
		{Spans: sample.Spans{{From: 5, To: 30}}, Reason: records.NotDated},
	}, 100)
	want := []records.Gap{gap(10, 30, records.NotDated), gap(30, 60, records.EdgesAway), gap(60, 80, records.NotInCatalogue), gap(80, 90, records.SourceSilent)}
	if !slices.Equal(piece.Gaps, want) {
		t.Errorf("it says %+v", piece.Gaps)
	}
}
