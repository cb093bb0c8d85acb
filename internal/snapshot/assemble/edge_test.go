package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// TestALossAtTheEdgeOfIrregularTimes stores nothing beyond the window, so only the
// silence can show that its first or last sample is gone.
func TestALossAtTheEdgeOfIrregularTimes(t *testing.T) {
	const rounds = 100
	for name, c := range map[string]struct {
		shift  func(*rand.Rand) float64 // In milliseconds, from a spacing of 100.
		caught int                      // At least.
	}{
		"within 2 ms":         {func(r *rand.Rand) float64 { return 4 * (r.Float64() - 0.5) }, 85},
		"within 10 ms":        {func(r *rand.Rand) float64 { return 20 * (r.Float64() - 0.5) }, 45},
		"within 30 ms":        {func(r *rand.Rand) float64 { return 60 * (r.Float64() - 0.5) }, 0},
		"late by a mean 2 ms": {func(r *rand.Rand) float64 { return 2 * r.ExpFloat64() }, 55},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, rng, caught := newLone(t, false), rand.New(rand.NewPCG(5, 6)), 0
			for round := range rounds {
				phase := sample.Time(rng.Int64N(int64(100 * ms)))
				rows := changed(regular(100*ms, rel(-31*second, 31*second)), -sample.Hour, func(r *row) { r.time += phase + sample.Time(c.shift(rng)*1e6) })
				rows = slices.DeleteFunc(rows, func(r row) bool { return !l.Window.Has(r.time) })
				if p := assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows)}}); !p.Complete() {
					t.Fatalf("nothing is lost, and it lacks %s", describe(p.Missing))
				}
				if !assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows[round%2:][:len(rows)-1])}}).Complete() {
					caught++
				}
			}
			if t.Logf("%d of %d losses were noticed", caught, rounds); caught < c.caught {
				t.Fail()
			}
		})
	}
}
