package assemble_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// Half of the spacings, or more, are then of two steps.
func TestEachOfManyLossesIsListedByItself(t *testing.T) {
	for name, gone := range map[string][]uint64{"a third": {1, 4, 7, 10, 13}, "two fifths": {1, 3, 6, 8, 11, 13}} {
		l := newLone(t, false)
		var lost sample.Spans
		rows := changed(regular(100*ms, l.Window), -sample.Hour, func(r *row) { r.incarnation = sample.Unnumbered })
		rows = slices.DeleteFunc(rows, func(r row) bool {
			isLost := slices.Contains(gone, r.seq%15) && r.time > l.Window.From+second && r.time < l.Window.To-second
			if isLost {
				lost = lost.Add(sample.Span{From: r.time - 100*ms, To: r.time + 100*ms - 1})
			}
			return isLost
		})
		var listed sample.Spans
		stored := store{}
		for from := l.Window.From; from < l.Window.To; from += 3 * second {
			span := sample.Span{From: from, To: from + 3*second}.Clip(l.Window)
			stored.add(l.place, l.piece(span, slices.DeleteFunc(slices.Clone(rows), func(r row) bool { return !span.Has(r.time) })))
		}
		for _, m := range assembled(t, l.Scope, stored).Missing {
			listed = listed.Add(m.Span)
		}
		if !slices.Equal(listed, lost) {
			t.Errorf("%s: it lists %d spans of %v s, want %d of %v s", name, len(listed), listed.Len().Seconds(), len(lost), lost.Len().Seconds())
		}
	}
}
