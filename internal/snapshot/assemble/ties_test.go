package assemble_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

func TestNoSilenceHoldsTheSamplesOfARoundedTime(t *testing.T) {
	for _, perSecond := range []sample.Time{2, 3, 10} {
		for _, offset := range []sample.Time{0, 93 * ms, -7165 * ms} {
			l := newLone(t, false)
			var rows []row
			for _, first := range withoutNumbers(regular(second, rel(-sample.Minute, sample.Minute))) {
				for nudge := range perSecond {
					r := row{time: first.time + offset + nudge, offset: offset + nudge, incarnation: first.incarnation}
					if nudge > 0 {
						r.incarnation = sample.Stepped
					}
					if l.Window.Has(r.time) {
						rows = append(rows, r)
					}
				}
			}
			var silent sample.Time
			for _, m := range assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows)}}).Missing {
				if m.Reason == assemble.SourceRestarted {
					continue
				}
				silent += m.Span.Len()
				if slices.ContainsFunc(rows, func(r row) bool { return m.Span.Has(r.time) }) {
					t.Fatalf("%d a second, offset %v s: it has a sample in %v", perSecond, offset.Seconds(), m.Span)
				}
				if m.Span.From > rows[0].time && !strings.Contains(m.Detail, "rounded") {
					t.Fatalf("%d a second, offset %v s: it says %q", perSecond, offset.Seconds(), m.Detail)
				}
			}
			if silent < l.Window.Len()-second {
				t.Errorf("%d a second, offset %v s: only %v s are listed", perSecond, offset.Seconds(), silent.Seconds())
			}
		}
	}
}
