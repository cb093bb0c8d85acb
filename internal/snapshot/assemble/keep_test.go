package assemble_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func withoutNumbers(rows []row) []row {
	return changed(rows, -sample.Hour, func(r *row) { r.incarnation = sample.Unnumbered })
}

// halves has the first three sensors in one span, and the other three in another.
func (l lone) halves(first, second sample.Span, edition uint64, notes ...records.Gap) records.Piece {
	runs := slices.Concat(l.runs(withoutNumbers(regular(100*ms, first)), 0, 3), l.runs(withoutNumbers(regular(100*ms, second)), 3, 3))
	piece := snapshottest.Marked(snapshottest.Piece(l.place.Group, l.Window, runs...), edition)
	piece.Gaps = notes
	return piece
}

func TestALaterEditionKeepsWhatTheFarmHasLost(t *testing.T) {
	l := newLone(t, false)
	lost, rest := rel(l.Window.From-at, 0), rel(0, l.Window.To-at)
	for name, c := range map[string]struct {
		notes []records.Gap
		want  string
	}{
		"as it says":    {notes: []records.Gap{records.Note(lost, records.HoldFull)}},
		"unawares":      {},
		"but not moved": {[]records.Gap{records.Note(lost, records.Moved)}, "source_silent 1+3 -30000..100"},
	} {
		t.Run(name, func(t *testing.T) {
			s := store{l.place: {l.halves(l.Window, sample.Span{}, 1)}}
			first := l.save(s)
			had := l.points(first, 0)
			later := l.halves(rest, l.Window, 2, c.notes...)
			must.Get(assemble.Keep(s.source(), l.place, &later))
			s.add(l.place, later)
			second := l.save(s)
			if got := describe(second.Missing); got != c.want || c.want == "" && !slices.Equal(l.points(second, 0), had) {
				t.Errorf("revision 2 lacks %q, and has %d of the %d samples", got, len(l.points(second, 0)), len(had))
			}
			if len(l.points(second, 5)) != len(had) || len(l.points(first, 5)) > 0 {
				t.Error("the late sensor is not in revision 2 alone")
			}
		})
	}
}

func TestALossOfSomeSensorsIsNotCalledSilence(t *testing.T) {
	l := newLone(t, false)
	piece := l.halves(rel(10*second, 30*second), l.Window, 1, records.Note(rel(-40*second, 0), records.HoldFull))
	if got := describe(l.save(store{l.place: {piece}}).Missing); got != "hold_full 1+3 -30000..0; source_silent 1+3 0..10100" {
		t.Errorf("missing %q", got)
	}
}

// switched is a report-on-change sensor that has its first value from long ago, and a row for each change.
func switched(changes ...sample.Time) (rows []row) {
	since := at - sample.Hour
	for t := at - 30*second; t <= at+30*second; t += second {
		if len(changes) > 0 && at+changes[0] < t {
			since, changes = at+changes[0], changes[1:]
			rows = append(rows, row{time: since, incarnation: sample.Unnumbered})
		}
		rows = append(rows, row{time: t, offset: t - since, incarnation: sample.Unnumbered, quality: sample.Restated})
	}
	return rows
}

func TestEditionsThatDisagreeOnAValueAreNotComplete(t *testing.T) {
	l := newLone(t, true)
	early, late := rel(l.Window.From-at, 10*second), rel(10*second, l.Window.To-at)
	for want, order := range map[string][]sample.Span{
		"not_arrived 1+6 10000..30000": {early, late},
		"not_arrived 1+6 2000..11000":  {late, early},
	} {
		s := store{l.place: {snapshottest.Marked(l.piece(l.Window, switched()), 1)}}
		for i, want := range []string{want, ""} {
			s.add(l.place, snapshottest.Marked(l.piece(order[i], switched(2500*ms)), 2))
			if p := l.save(s); describe(p.Missing) != want || want != "" && !p.Missing[0].Open {
				t.Errorf("with %d pieces of 2, missing %+v, want %q", i+1, p.Missing, want)
			}
		}
	}
}

func TestALateDoubtTakesBackWhatWasRestated(t *testing.T) {
	l := newLone(t, true)
	first := snapshottest.Marked(l.piece(l.Window, switched(12500*ms)), 1)
	doubt := gapPiece(l, rel(10*second, 20*second), records.SourceSilent, true, 2)
	doubt.Gaps[0].Doubted = true
	if got := assemble.Disputed([]records.Piece{first}, &doubt); !got.Covers(doubt.Span) {
		t.Errorf("only %v is judged again", got)
	}
	for _, order := range [][]records.Piece{{first, doubt}, {doubt, first}} {
		s := store{l.place: order}
		doubted := l.save(s)
		if doubted.Complete() || doubted.Missing[0].Span.From != doubt.Span.From {
			t.Errorf("missing %q", describe(doubted.Missing))
		}
		isChange := func(p sample.Point) bool { return p.Time == at+12500*ms }
		if order[0].Mark.Edition == 1 && !slices.ContainsFunc(l.points(doubted, 0), isChange) {
			t.Error("the change has gone")
		}
		s.add(l.place, snapshottest.Marked(l.piece(rel(10*second, 30*second), switched(12500*ms, 15500*ms)), 3))
		if p := l.save(s); !p.Complete() || len(l.points(p, 0)) != 3 {
			t.Errorf("once it is known, missing %q, with %+v", describe(p.Missing), l.points(p, 0))
		}
	}
}

func TestAShortDoubtOfSomeSensorsIsListed(t *testing.T) {
	l := newLone(t, true)
	doubted := rel(10500*ms, 12500*ms)
	runs := slices.Concat(l.runs(without(switched(), doubted), 0, 1), l.runs(switched(), 1, 5))
	piece := snapshottest.Marked(snapshottest.Piece(l.place.Group, l.Window, runs...), 1)
	piece.Gaps = []records.Gap{records.Note(doubted, records.InDoubt)}
	if got := describe(l.save(store{l.place: {piece}}).Missing); got != "source_silent 1+1 10500..12000" {
		t.Errorf("missing %q", got)
	}
}

func TestADoubtOfSomeSensorsBetweenTwoRestatementsIsListed(t *testing.T) {
	l := newLone(t, true)
	piece := snapshottest.Marked(l.piece(l.Window, switched()), 1)
	piece.Gaps = []records.Gap{records.Note(rel(10200*ms, 10700*ms), records.InDoubt)}
	if got := describe(l.save(store{l.place: {piece}}).Missing); got != "source_silent 1+6 10200..10700" {
		t.Errorf("missing %q", got)
	}
}
