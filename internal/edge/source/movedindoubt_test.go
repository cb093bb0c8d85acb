package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
)

// A taker gives a fast clock's sample an offset that was only an early guess. A look moves it far back, where it may not stay.
func TestSnapshotsWaitWhereASampleInDoubtHasBeenMovedTo(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.streamField(0, 40, 60)
			f.raise()
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(40, 75, 60)
			f.runUntil(80)
			e := f.fieldEntry(76, 77, series.Timed, 0)
			e.Data = log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, []series.Reading{{Time: f.at(87), Offset: -10 * second}}))
			f.keep("c", e)
			f.runUntil(81)
			if len(edgetest.Times(f.fetch(e.Span).Runs)) > 0 {
				f.t.Fatalf("with %q, the sample has not moved", rule)
			}
			gives := func() bool {
				piece, _, _ := f.stages["c"].Pull(f.t.Context(), nacelle, f.span(20, 30), 0)
				return len(piece.Data) > 0
			}
			if gives() {
				f.t.Errorf("with %q, a piece is given of where a sample lies in doubt", rule)
			}
			if f.streamField(81, 120, 60); !gives() {
				f.t.Errorf("with %q, snapshots still wait when the source is live", rule)
			}
		})
	}
}
