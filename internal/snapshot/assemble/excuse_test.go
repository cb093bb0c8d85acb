package assemble_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A farm notes no short silence among samples that it dates by their arrival, so that it has noted none shows nothing.
func TestALongStepBetweenArrivalsIsJitterOnlyBesideShortOnes(t *testing.T) {
	l := newLone(t, false)
	for name, c := range map[string]struct {
		steps []sample.Time
		lacks bool
	}{
		"a resend in the place of two samples": {[]sample.Time{153 * ms, 147 * ms}, true},
		"an early sample, and a late one":      {[]sample.Time{70 * ms, 160 * ms, 70 * ms}, false},
	} {
		rows := withoutNumbers(regular(100*ms, rel(-31*second, 31*second)))
		for i, step := range c.steps {
			for later := 300 + i; later < len(rows); later++ {
				rows[later].time += step - 100*ms
			}
		}
		piece := l.piece(l.Window, rows)
		piece.Gaps = append(records.Caveats{{Count: 6, Span: l.Window, Timing: records.Arrival}}.Notes(), records.RateNote(l.Window, 100*ms))
		if p := assembled(t, l.Scope, store{l.place: {piece}}); p.Complete() == c.lacks {
			t.Errorf("%s: it lacks %q", name, describe(p.Missing))
		}
	}
}
