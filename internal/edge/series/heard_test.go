package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// If each read does go through them all, this takes an hour.
func TestAReadFarBehindItsArrivalsGoesThroughOnlyItsOwn(t *testing.T) {
	const arrivals, reads = 2_000_000, 300_000
	g := gather(nil, Shape{Sensors: 1, Period: second / 10})
	for i := range sample.Time(arrivals) {
		g.hearUntimely(0, t0+reads+(i^1)) // Each pair has changed places.
	}
	for i := range sample.Time(reads + 10) {
		span, want := sample.Span{From: t0 + i - 1, To: t0 + i}, int(i/reads)
		if heard := g.hearings(span)[0]; len(heard) != want || g.anyUntimely(span) != (want == 1) {
			t.Fatalf("read %d has the hearings %v", i, heard)
		}
		g.forget(span.To)
	}
}
