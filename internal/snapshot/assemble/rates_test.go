package assemble_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The record's own catalogue declares 10 Hz.
func TestEachTimeIsCheckedByTheRateOfThatTime(t *testing.T) {
	l := newLone(t, false)
	for name, spans := range map[string][2]sample.Span{
		"raised":  {{From: l.Window.From, To: rel(0, 0).To}, {From: rel(0, 0).To, To: l.Window.To}},
		"lowered": {{From: rel(0, 0).To, To: l.Window.To}, {From: l.Window.From, To: rel(0, 0).To}},
	} {
		for _, jitter := range []sample.Time{0, 5 * ms} {
			slow, fast := spans[0], spans[1]
			rows := slices.Concat(regular(second, slow), regular(100*ms, fast))
			slices.SortFunc(rows, func(a, b row) int { return int(a.time - b.time) })
			if jitter > 0 {
				rows = jittered(rows, jitter)
			}
			for i := range rows {
				rows[i].incarnation = sample.Unnumbered
			}
			lacks := func(rows []row) []sample.Span {
				piece := l.piece(l.Window, rows)
				piece.Gaps = []records.Gap{records.RateNote(slow, second), records.RateNote(fast, 100*ms)}
				var list []sample.Span
				for _, m := range assembled(t, l.Scope, store{l.place: {piece}}).Missing {
					list = append(list, m.Span)
				}
				return list
			}
			if got := lacks(rows); got != nil {
				t.Errorf("%s, jitter %v: nothing was lost, and it lacks %v", name, jitter, got)
			}
			for _, span := range spans {
				i := slices.IndexFunc(rows, func(r row) bool { return r.time > span.From+10*second })
				if got := lacks(slices.Delete(slices.Clone(rows), i, i+1)); len(got) != 1 || !got[0].Has(rows[i].time) {
					t.Errorf("%s, jitter %v: the sample at %v was lost, and it lacks %v", name, jitter, rows[i].time, got)
				}
			}
		}
	}
}

// Each slow sample comes in a piece of its own, and most samples are fast ones.
func TestALoweredRateInShortPiecesIsNoSilence(t *testing.T) {
	l := newLone(t, false)
	fast, slow := sample.Span{From: l.Window.From, To: at + 7*second}, sample.Span{From: at + 7*second, To: l.Window.To}
	follows := at + 9*second
	rows := withoutNumbers(slices.Concat(
		regular(100*ms, sample.Span{From: fast.From, To: follows}), regular(second, sample.Span{From: follows, To: slow.To})))
	for _, length := range []sample.Time{300 * ms, second, 1500 * ms, 4 * second} {
		lacks := func(rows []row) (list []sample.Span) {
			s := store{}
			add := func(span sample.Span, period sample.Time) {
				piece := l.piece(span, rows)
				piece.Gaps = append(piece.Gaps, records.RateNote(span, period))
				s.add(l.place, piece)
			}
			add(fast, 100*ms)
			for from := slow.From; from < slow.To; from += length {
				add(sample.Span{From: from, To: min(from+length, slow.To)}, second)
			}
			for _, m := range assembled(t, l.Scope, s).Missing {
				list = append(list, m.Span)
			}
			return list
		}
		if got := lacks(rows); got != nil {
			t.Errorf("in pieces of %v, nothing was lost, and it lacks %v", length, got)
		}
		if got := lacks(without(rows, sample.Span{From: fast.To + 200*ms, To: fast.To + 1100*ms})); got == nil {
			t.Errorf("in pieces of %v, a loss of nine fast samples passes for the lower rate", length)
		}
		for i := slices.IndexFunc(rows, func(r row) bool { return r.time > fast.To-second }); i < len(rows); i++ {
			if fast.To < rows[i].time && rows[i].time <= follows {
				continue // These are more than was declared.
			}
			got := lacks(slices.Delete(slices.Clone(rows), i, i+1))
			if !slices.ContainsFunc(got, func(s sample.Span) bool { return s.Has(rows[i].time) }) {
				t.Errorf("in pieces of %v, the sample at %v was lost, and it lacks %v", length, rows[i].time-at, got)
			}
		}
	}
}
