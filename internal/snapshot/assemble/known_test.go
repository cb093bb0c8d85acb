//go:build known

package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.
func TestKnownTheLossOfAnIrregularWindowsLastSampleIsListed(t *testing.T) {
	l, rng := newLone(t, false), rand.New(rand.NewPCG(5, 6))
	rows := changed(regular(100*ms, rel(-31*second, 31*second)), -sample.Hour, func(r *row) { r.time += 20*ms + sample.Time(rng.Int64N(int64(60*ms))) })
	rows = slices.DeleteFunc(rows, func(r row) bool { return !l.Window.Has(r.time) })
	if assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows[:len(rows)-1])}}).Complete() {
		t.Error("it is complete without its last sample")
	}
}
