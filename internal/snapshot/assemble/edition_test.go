package assemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func (l lone) points(p *assemble.Picture, sensor int) []sample.Point {
	return must.Get(p.Reader().Points(nil, p.Streams()[sensor].StreamID))
}

// save checks a store as headquarters does, and returns the picture that it would serve from then on.
func (l lone) save(s store) *assemble.Picture {
	sheet := &assemble.Sheet{}
	must.Get(assemble.LoadTrack(s.source(), l.place, l.Window)).Survey(sheet, l.Catalog, l.place, l.Window)
	sheets := []*assemble.Sheet{sheet}
	for range l.Parts[1:] {
		sheets = append(sheets, &assemble.Sheet{})
	}
	return assemble.Open(l.Scope, s.source(), assemble.Findings{Sheets: sheets})
}

func gapPiece(l lone, span sample.Span, reason records.Reason, open bool, edition uint64) records.Piece {
	gaps := []records.Gap{{Span: span, Reason: reason, Open: open}}
	return snapshottest.Marked(records.Piece{Group: l.place.Group, Span: span, Gaps: gaps}, edition)
}

func TestAPieceThatDiffersFromItsMarkIsAGap(t *testing.T) {
	l := newLone(t, false)
	rows := jittered(regular(100*ms, rel(-29950*ms, 29950*ms)), 40*ms)
	mark := snapshottest.Marked(l.piece(l.Window, rows), 1).Mark
	altered := slices.Clone(rows)
	altered[300].time++
	for name, came := range map[string][]row{"first": rows[1:], "last": rows[:len(rows)-1], "altered": altered} {
		piece := l.piece(l.Window, came)
		piece.Mark = mark
		if _, err := assemble.Summarize(&piece); err == nil {
			t.Errorf("%s: the piece passed", name)
		}
		p := assembled(t, l.Scope, store{l.place: {piece}})
		if describe(p.Missing) != "digest_mismatch 1+6 -30000..30000" || !p.Missing[0].Open || len(l.points(p, 0)) > 0 {
			t.Errorf("%s: missing %+v", name, p.Missing)
		}
	}
}

func TestSummariesAreStoredWithAndWithoutMarks(t *testing.T) {
	l := newLone(t, false)
	bare := l.piece(l.Window, regular(100*ms, l.Window))
	for _, piece := range []records.Piece{bare, snapshottest.Marked(bare, 7)} {
		summary := must.Get(assemble.Summarize(&piece))
		back := must.Get(assemble.DecodeSummary(summary.Encode()))
		if back.Mark != piece.Mark || !slices.Equal(records.Marshal(back), records.Marshal(summary)) {
			t.Errorf("%+v came back as %+v", summary, back)
		}
	}
}

// TestTheHighestEditionCountsAndRevisionsStay sends editions of random spans in random order.
func TestTheHighestEditionCountsAndRevisionsStay(t *testing.T) {
	l := newLone(t, false)
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 1))
		editions := [][]row{regular(second, l.Window)}
		for range 3 {
			rows := slices.Clone(editions[len(editions)-1])
			for range rng.IntN(3) {
				rows[rng.IntN(len(rows))].quality ^= sample.Bad
			}
			editions = append(editions, rows)
		}
		s, best := store{}, slices.Repeat([]int{-1}, len(editions[0]))
		var revisions []*assemble.Picture
		var served [][]sample.Point
		for range 12 {
			from, edition := l.Window.From+sample.Time(rng.Int64N(int64(50*second))), rng.IntN(len(editions))
			span := sample.Span{From: from, To: from + 1 + sample.Time(rng.Int64N(int64(50*second)))}
			s.add(l.place, snapshottest.Marked(l.piece(span, editions[edition]), uint64(edition+1)))
			var want []row
			for i, r := range editions[0] {
				if span.Has(r.time) {
					best[i] = max(best[i], edition)
				}
				if best[i] >= 0 {
					want = append(want, editions[best[i]][i])
				}
			}
			p := l.save(s)
			revisions, served = append(revisions, p), append(served, l.points(p, 2))
			if !slices.EqualFunc(l.points(p, 2), want, func(p sample.Point, r row) bool { return p.Time == r.time && p.Quality == r.quality }) {
				t.Fatalf("seed %d: served %+v, want %+v", seed, l.points(p, 2), want)
			}
		}
		for i, p := range revisions {
			if !slices.Equal(l.points(p, 2), served[i]) {
				t.Fatalf("seed %d: revision %d has changed", seed, i+1)
			}
		}
	}
}

func TestDamageHidesWhatWasSaidOfASpanBeforeItWasFilled(t *testing.T) {
	l := newLone(t, false)
	silent := gapPiece(l, l.Window, records.SourceSilent, true, 1)
	silent.Gaps[0].Said = records.Turn{Connection: 1, Message: 1}
	filled := l.piece(l.Window, regular(second, l.Window))
	assemble.Void(&filled, assemble.Damaged)
	s := store{l.place: {silent, filled}}
	if got := describe(l.save(s).Missing); got != "damaged_at_hq 1+6 -30000..30000" {
		t.Errorf("missing %q", got)
	}
}

func TestNoOtherEditionStandsInForADamagedPiece(t *testing.T) {
	l := newLone(t, false)
	rows := regular(second, l.Window)
	first := snapshottest.Marked(l.piece(l.Window, rows), 1)
	second := snapshottest.Marked(l.piece(l.Window, changed(rows, 0, func(r *row) { r.quality = sample.Bad })), 2)
	for damaged := range 2 {
		s := store{l.place: {first}}
		revisions := []*assemble.Picture{l.save(s)}
		s.add(l.place, second)
		revisions = append(revisions, l.save(s))
		assemble.Void(&s[l.place][damaged], assemble.Damaged)
		if _, err := revisions[damaged].Runs(l.place); err == nil {
			t.Errorf("revision %d is served without its piece", damaged+1)
		}
		if complete := l.save(s).Complete(); complete != (damaged == 0) {
			t.Errorf("with edition %d damaged, a new record has complete = %v", damaged+1, complete)
		}
	}
}
