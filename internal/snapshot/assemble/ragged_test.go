package assemble_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// Three sensors fail just before their gateway does. Or that gateway is cut off while it waits for the answer to
// a message that ended before those three. The farm has the same samples either way.
func TestSensorsThatStopJustBeforeAGapAreNoBetterKnown(t *testing.T) {
	l := newLone(t, false)
	until := func(end sample.Time) []row {
		return withoutNumbers(regular(100*ms, sample.Span{From: l.Window.From, To: at + end}))
	}
	for _, gap := range []records.Gap{{Reason: records.SourceSilent, Open: true}, {Reason: assemble.NotArrived, Open: true}, {Reason: records.SourceSilent}} {
		piece := snapshottest.Piece(l.place.Group, l.Window, slices.Concat(l.runs(until(second), 0, 3), l.runs(until(0), 3, 3))...)
		gap.Span = sample.Span{From: at + second, To: l.Window.To}
		piece.Gaps = []records.Gap{gap}
		missing := assembled(t, l.Scope, store{l.place: {piece}}).Missing
		if len(missing) != 2 {
			t.Fatalf("it lacks %q", describe(missing))
		}
		for _, m := range missing {
			if m.Reason != gap.Reason || m.Open != gap.Open || gap.Open && m.Detail != missing[0].Detail {
				t.Errorf("beside a gap of %s (open %t), it says %+v", gap.Reason, gap.Open, m)
			}
		}
	}
}
