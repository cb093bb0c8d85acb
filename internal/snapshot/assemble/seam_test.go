package assemble_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// A clock steps back. In one world nothing is lost, and the gateway's delay makes the new offset too large.
// In the other the offset is exact, and the step has cost as long.
func TestASeamsWordsHoldWhetherOrNotSamplesWereLost(t *testing.T) {
	var worlds [][]row
	for _, c := range []struct{ delay, lost sample.Time }{{200 * ms, 0}, {0, 200 * ms}} {
		l := newLone(t, false)
		var rows []row
		for _, r := range withoutNumbers(regular(100*ms, l.Window)) {
			isLost := rel(0, c.lost).Has(r.time)
			if r.seq = 0; r.time > at {
				r.time, r.offset = r.time+c.delay, sample.Minute+c.lost+c.delay
			}
			if !isLost && l.Window.Has(r.time) {
				rows = append(rows, r)
			}
		}
		missing := assembled(t, l.Scope, store{l.place: {l.piece(l.Window, rows)}}).Missing
		if len(missing) != 1 || !strings.Contains(missing[0].Detail, "lost samples, or none") {
			t.Fatalf("%+v: it lacks %+v", c, missing)
		}
		if slices.ContainsFunc(rows, func(r row) bool { return missing[0].Span.Has(r.time) }) {
			t.Errorf("%+v: it has a sample in %v", c, missing[0].Span)
		}
		worlds = append(worlds, rows)
	}
	if !slices.Equal(worlds[0], worlds[1]) {
		t.Error("the two worlds give different samples")
	}
}
