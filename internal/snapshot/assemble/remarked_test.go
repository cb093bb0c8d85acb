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

// Dating may leave samples where they are, and only find that another time fits them too.
func TestARecordHasTheMarkThatDatingGivesToSamplesItHas(t *testing.T) {
	l, doubted := newLone(t, false), rel(0, second)
	rows := withoutNumbers(regular(100*ms, l.Window))
	for _, was := range []records.Timing{records.AsSent, records.Estimated} {
		first, again := l.piece(l.Window, rows), l.piece(l.Window, rows)
		first.Gaps = append(records.Caveats{{Count: 1, Span: l.Window, Timing: was}}.Notes(), records.TimedNote(l.Window))
		again.Gaps = append(records.Caveats{{Count: 1, Span: doubted, Timing: records.Unverified}}.Notes(), records.TimedNote(l.Window), records.Note(doubted, records.Moved))
		first, again = snapshottest.Marked(first, 1), snapshottest.Marked(again, 2)
		if match := must.Get(assemble.Compare(store{l.place: {first}}.source(), l.place, l.Window, again.Mark.Digest)); !match.Same || match.SaysTheSame(again.Gaps) {
			t.Errorf("after %s, a check would not store the mark", was)
		}
		p := assembled(t, l.Scope, store{l.place: {first, again}})
		for _, r := range rows {
			got, want, said := p.Timing, was, 0
			if doubted.Has(r.time) {
				want = records.Unverified
			}
			for _, c := range p.Caveats {
				if c.Span.Has(r.time) {
					got, said = c.Timing, said+1
				}
			}
			if got != want || said > 1 {
				t.Fatalf("after %s, a sample is %s by %d caveats, want %s", was, got, said, want)
			}
		}
	}
}

// Another alert's piece brings an earlier change, which had come later still. Their marks touch.
func TestAMarkFromBeforeItsSpanRevisesNoRecord(t *testing.T) {
	l := newLone(t, true)
	from := l.Parts[0].Span.From
	sheets := func(late records.Caveat) []*assemble.Sheet {
		late.Count, late.Timing = 1, records.Unverified
		return slices.Repeat([]*assemble.Sheet{{Caveats: []assemble.Caveat{{Place: l.place, Caveat: late}}}}, len(l.Parts))
	}
	first := sheets(records.Caveat{Span: sample.Span{From: from, To: from + second}, Lag: 30 * second})
	later := sheets(records.Caveat{Span: sample.Span{From: from - 20*second, To: from + second}, Lag: 60 * second})
	if !assemble.SameSamples(l.Scope, store{}.source(), first, later) {
		t.Error("the record is revised")
	}
}
