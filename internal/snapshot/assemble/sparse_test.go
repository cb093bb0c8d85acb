package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestASilenceThatTheFarmNotesHoldsUntilItsSpanComesAgain(t *testing.T) {
	l, rng := newLone(t, false), rand.New(rand.NewPCG(5, 6))
	rows := changed(regular(100*ms, rel(-31*second, 31*second)), -sample.Hour, func(r *row) {
		r.time, r.incarnation = r.time+20*ms+sample.Time(rng.Int64N(int64(40*ms))), sample.Unnumbered
	})
	rows = slices.DeleteFunc(rows, func(r row) bool { return !l.Window.Has(r.time) })
	rows = rows[:len(rows)-1]
	plain := l.piece(l.Window, rows)
	runs := l.runs(rows, 0, 6)
	var all sample.Builder
	for i := range runs {
		all.Add(&runs[i])
	}
	plain.Mark = records.Mark{By: "edge", Digest: sample.Digest(all.Bytes(), l.Window)}
	noted := plain
	noted.Gaps = []records.Gap{records.Note(sample.Span{From: rows[len(rows)-1].time + 50*ms, To: l.Window.To}, records.Sparse)}

	stored := store{}
	for i, piece := range []records.Piece{noted, plain} {
		stored.add(l.place, piece)
		match, err := assemble.Compare(stored.source(), l.place, l.Window, plain.Mark.Digest)
		if complete := assembled(t, l.Scope, stored).Complete(); err != nil || complete != (i == 1) || !match.Same || match.Noted == complete {
			t.Errorf("after %d pieces, it is complete: %t, the same: %t, and noted: %t, %v", i+1, complete, match.Same, match.Noted, err)
		}
	}
}

// The sample came between the recording of two pieces. The second then notes nothing, and the first has yet to come again.
func TestANotedSilenceHoldsThoughThePieceAfterItNotesNone(t *testing.T) {
	l, rng := newLone(t, false), rand.New(rand.NewPCG(5, 6))
	rows := changed(regular(100*ms, rel(-31*second, 31*second)), -sample.Hour, func(r *row) {
		r.time, r.incarnation = r.time+20*ms+sample.Time(rng.Int64N(int64(40*ms))), sample.Unnumbered
	})
	rows = slices.DeleteFunc(rows, func(r row) bool { return !l.Window.Has(r.time+100*ms) || !l.Window.Has(r.time) })
	last, border := rows[len(rows)-1].time, l.Window.To-ms
	if border-last < 100*ms {
		t.Fatalf("no sample is due in the %v before the border", border-last)
	}
	first := l.piece(sample.Span{From: l.Window.From, To: border}, rows)
	first.Gaps = []records.Gap{records.NoteOn(0, 6, sample.Span{From: last + 50*ms, To: border}, records.Silent)}
	stored := store{}
	stored.add(l.place, first)
	stored.add(l.place, l.piece(sample.Span{From: border, To: l.Window.To}, nil))
	if assembled(t, l.Scope, stored).Complete() {
		t.Error("it is complete")
	}
}
