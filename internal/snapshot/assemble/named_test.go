package assemble_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestANeighbourBeyondTheWindowShowsWhetherASampleIsLost(t *testing.T) {
	l := newLone(t, false)
	rows := withoutNumbers(regular(100*ms, sample.Span{From: l.Window.From + 100*ms, To: l.Window.To}))
	shift := l.Window.From + 101*ms - rows[0].time
	rows = changed(rows, -sample.Hour, func(r *row) { r.time += shift })
	for step, isComplete := range map[sample.Time]bool{102 * ms: true, 200 * ms: false} {
		piece := l.piece(l.Window, rows)
		piece.Gaps = []records.Gap{records.NoteOn(0, 6, sample.Span{From: rows[0].time - step, To: rows[0].time}, records.Neighbours)}
		if p := assembled(t, l.Scope, store{l.place: {piece}}); p.Complete() != isComplete {
			t.Errorf("after a step of %v, it lacks %q", step, describe(p.Missing))
		}
	}
}

func TestAShortDoubtIsListedForItsOwnSensorUntilItsSpanComesAgain(t *testing.T) {
	l := newLone(t, true)
	plain := l.piece(l.Window, withoutNumbers(regular(second, l.Window)))
	noted, doubt := plain, rel(100*ms, 300*ms)
	noted.Gaps = []records.Gap{records.NoteOn(2, 1, doubt, records.Silent)}
	missing := assembled(t, l.Scope, store{l.place: {noted}}).Missing
	if len(missing) != 1 || missing[0].Key.Sensor != 3 || missing[0].Streams != 1 || missing[0].Span != doubt {
		t.Errorf("it lacks %q", describe(missing))
	}
	if p := assembled(t, l.Scope, store{l.place: {noted, plain}}); !p.Complete() {
		t.Errorf("once the doubt is void, it lacks %q", describe(p.Missing))
	}
}

func TestTheFirstSlowSampleMayComeAtAnyDistance(t *testing.T) {
	l := newLone(t, false)
	fast := sample.Span{From: l.Window.From, To: at + 20*second}
	rows := regular(100*ms, fast)
	for slow := rows[len(rows)-1].time + 700*ms; slow <= l.Window.To; slow += second {
		rows = append(rows, row{time: slow})
	}
	rows, s := withoutNumbers(rows), store{}
	for span, period := fast, 100*ms; span.From < l.Window.To; span, period = (sample.Span{From: span.To, To: span.To + second}), second {
		piece := l.piece(span, rows)
		piece.Gaps = append(piece.Gaps, records.RateNote(span, period))
		s.add(l.place, piece)
	}
	if p := assembled(t, l.Scope, s); !p.Complete() {
		t.Errorf("it lacks %q", describe(p.Missing))
	}
}

// At 8 Hz, times in tenths of a second have a double step after every three.
func TestRoundedTimesAreNoSilenceUnlessTheFarmNotesOne(t *testing.T) {
	l := newLone(t, false)
	var rows []row
	for t := l.Window.From - second; t < l.Window.To+second; t += 125 * ms {
		rows = append(rows, row{time: t - t%(100*ms)})
	}
	piece := l.piece(rel(-31*second, 31*second), withoutNumbers(rows))
	piece.Gaps = []records.Gap{records.RateNote(piece.Span, 125*ms)}
	if p := assembled(t, l.Scope, store{l.place: {piece}}); !p.Complete() {
		t.Errorf("it lacks %d spans", len(p.Missing))
	}
	i := 100 + slices.IndexFunc(rows[100:], func(r row) bool {
		return !slices.ContainsFunc(rows, func(next row) bool { return next.time == r.time+100*ms })
	})
	piece.Gaps = append(piece.Gaps, records.NoteOn(0, 1, sample.Span{From: rows[i].time + 70*ms, To: rows[i].time + 130*ms}, records.Silent))
	if p := assembled(t, l.Scope, store{l.place: {piece}}); len(p.Missing) != 1 || p.Missing[0].Streams != 1 {
		t.Errorf("with a note, it lacks %d spans", len(p.Missing))
	}
}

// Releases before 0.3.0 noted no rate, and an import may since have raised it.
func TestASlowSensorIsBlamedOnlyWhereItsDeclaredRateIsKnown(t *testing.T) {
	l := newLone(t, false)
	for want, notes := range map[records.Reason][]records.Gap{records.ReasonUnknown: nil, records.SourceSilent: {records.RateNote(l.Window, 100*ms)}} {
		piece := l.piece(l.Window, withoutNumbers(regular(second, l.Window)))
		piece.Gaps = notes
		missing := assembled(t, l.Scope, store{l.place: {piece}}).Missing
		if len(missing) == 0 || slices.ContainsFunc(missing, func(m assemble.Missing) bool { return m.Reason != want }) {
			t.Errorf("want %s, got %q", want, describe(missing))
		}
	}
}

// The sample after the last in the window comes just beyond its end in one world. In the other it
// was taken just before, and lost. Only the number of the next, which no piece has, would tell.
func TestIrregularNumberedTimesSayThatALossAtTheEndCouldHide(t *testing.T) {
	l := newLone(t, false)
	for world, c := range map[string]struct {
		last, next sample.Time
		lost       uint64
		couldHide  bool
	}{"late": {-100 * ms, ms, 0, true}, "lost": {-100 * ms, 99 * ms, 1, true}, "no room for one": {-30 * ms, 70 * ms, 0, false}} {
		rows := jittered(regular(100*ms, rel(-40*second, 29*second)), 5*ms)
		shift := l.Window.To + c.last - rows[len(rows)-1].time
		rows = changed(rows, -sample.Hour, func(r *row) { r.time += shift })
		next := rows[len(rows)-1]
		next.time, next.seq = l.Window.To+c.next, next.seq+1+c.lost
		p := assembled(t, l.Scope, store{l.place: {l.piece(rel(-31*second, 30*second), append(rows, next))}})
		if !p.Complete() || (p.CheckedByTiming() != nil) != c.couldHide {
			t.Errorf("%s: it lacks %q, and %v are checked by timing", world, describe(p.Missing), p.CheckedByTiming())
		}
	}
}

func TestASensorIsNotSilentWithItsKindBeforeItIsAdded(t *testing.T) {
	l := newLone(t, false)
	silence := records.Gap{Span: l.Window, Reason: records.SourceSilent}
	piece := records.Piece{Group: l.place.Group, Span: l.Window, Gaps: []records.Gap{silence, records.CountNote(sample.Span{To: l.Window.To}, 5)}}
	m := assembled(t, l.Scope, store{l.place: {piece}}).Missing
	if len(m) != 2 || m[0].Reason != records.SourceSilent || m[0].Streams != 5 || m[1].Reason != records.NotInCatalogue || m[1].Key.Sensor != 6 {
		t.Errorf("it lacks %q", describe(m))
	}
}

// The clock is set back by a minute. A sample is lost there in one world, and in the other the offset is estimated 100 ms too high.
func TestAPauseAtAClocksStepSaysThatNothingMayBeLost(t *testing.T) {
	l := newLone(t, false)
	rows := changed(withoutNumbers(regular(100*ms, l.Window)), 0, func(r *row) { r.time, r.offset = r.time+100*ms, sample.Minute })
	first := rows[slices.IndexFunc(rows, func(r row) bool { return r.offset != 0 })].time
	piece := l.piece(l.Window, without(rows, rel(10*second, 11*second)))
	piece.Gaps = []records.Gap{{Span: sample.Span{From: first - 150*ms, To: first - 50*ms}, Reason: records.SourceSilent, Open: true}}
	missing := assembled(t, l.Scope, store{l.place: {piece}}).Missing
	isWrong := func(m assemble.Missing) bool {
		return strings.Contains(m.Detail, "clock stepped") != (m.Span.To < first)
	}
	if len(missing) != 2 || slices.ContainsFunc(missing, isWrong) {
		t.Errorf("it lacks %+v", missing)
	}
}

func TestAChangeThatIsSkippedAtTheWindowsEndIsListed(t *testing.T) {
	l := newLone(t, true)
	rows := regular(second, sample.Span{From: l.Window.From, To: l.Window.To - second})
	piece, skip := l.piece(l.Window, rows), sample.Span{From: rows[len(rows)-1].time, To: l.Window.To}
	noted := piece
	noted.Gaps = []records.Gap{records.NoteOn(2, 1, skip, records.Skipped)}
	missing := assembled(t, l.Scope, store{l.place: {piece, noted}}).Missing
	if len(missing) != 1 || missing[0].Key.Sensor != 3 || missing[0].Streams != 1 || missing[0].Span != skip || missing[0].Reason != assemble.SequenceGap {
		t.Errorf("it lacks %q", describe(missing))
	}
}
