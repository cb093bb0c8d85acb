package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASilenceIsTheSourcesOnlyIfTheFarmKnowsNoOtherCause(t *testing.T) {
	for _, want := range []records.Reason{records.SourceSilent, records.FarmDown, records.ReasonUnknown} {
		story(t, func(f *farm) {
			f.stream(0, 40)
			f.raise()
			f.runUntil(55)
			table := f.Table("c")
			if want == records.FarmDown {
				table.Deaf = sample.Spans{f.span(40, 55)}
			}
			if want == records.ReasonUnknown {
				f.Read(func(s *state.State) { s.LevelledAt = f.at(55) })
			}
			f.stages["c"].SetTable(table)
			f.stream(55, 75)
			var listed sample.Spans
			piece := f.wantPiece(f.span(10, 70), 0, f.span(10, 40), f.span(55, 70))
			for _, gap := range piece.Gaps {
				if gap.Reason == want {
					listed = listed.Add(gap.Span)
				}
			}
			if !listed.Covers(f.span(40, 55)) {
				f.t.Errorf("want %s, got %+v", want, piece.Gaps)
			}
		})
	}
}
