package source_test

import "testing"

// A backlog that follows its source's live samples lies before all that the source had reached.
func TestLateSamplesThatWaitForTheirDatesAreNoSilence(t *testing.T) {
	story(t, func(f *farm) {
		f.doubt(nacelle)
		piece, _, err := f.stages["a"].Pull(f.t.Context(), nacelle, f.span(20, 30), 1)
		if err != nil || len(piece.Gaps) != 1 || piece.Gaps[0].Reason != "not_arrived" || piece.Gaps[0].Span != f.span(20, 30) {
			f.t.Errorf("it gave %+v, %v", piece, err)
		}
	})
}
