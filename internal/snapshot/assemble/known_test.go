//go:build known

package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This is expected to fail: see known/README.md. Each sensor has its own irregular times, and sends every third sample.
func TestKnownTricklesWithTheirOwnTimesAreListedOnlyBetweenSamples(t *testing.T) {
	l, rng := newLone(t, false), rand.New(rand.NewPCG(1, 2))
	sensors := fieldSensors(rng, l.Window, 5*ms)
	for i, all := range sensors {
		sensors[i] = nil
		for three := range slices.Chunk(all, 3) {
			sensors[i] = append(sensors[i], three[0])
		}
	}
	stored := packed(rng, l.place, l.Window, sensors)
	for i := range stored[l.place] {
		piece := &stored[l.place][i]
		piece.Gaps = append(piece.Gaps, records.RateNote(piece.Span, 100*ms))
	}
	for _, m := range assembled(t, l.Scope, stored).Missing {
		if m.Reason == records.SourceSilent && slices.ContainsFunc(sensors[m.Key.Sensor-1], func(p sample.Point) bool { return m.Span.Has(p.Time) }) {
			t.Fatalf("it lists %.1f s as missing, and has samples of that time: %s", m.Span.Len().Seconds(), m.Detail)
		}
	}
}
