//go:build known

package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// These are expected to fail: see known/README.md.

func TestKnownTheLossOfAnIrregularSampleBetweenTwoNearOnesIsListed(t *testing.T) {
	l, rng := newLone(t, false), rand.New(rand.NewPCG(5, 6))
	rows := changed(regular(100*ms, rel(-31*second, 31*second)), -sample.Hour, func(r *row) { r.time += 20*ms + sample.Time(rng.Int64N(int64(10*ms))) })
	lost := len(rows) / 2
	rows[lost-1].time, rows[lost+1].time = rows[lost].time-70*ms, rows[lost].time+70*ms
	rows = slices.Delete(rows, lost, lost+1)
	for i := range rows {
		rows[i].incarnation = sample.Unnumbered
	}
	if assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows)}}).Complete() {
		t.Error("it is complete without one sample")
	}
}
