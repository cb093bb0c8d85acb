package assemble_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAShortLeapOfNumberedTimesMayBeTheClocks(t *testing.T) {
	for leap, mayBe := range map[sample.Time]bool{500 * ms: true, 5 * second: false} {
		l := newLone(t, false)
		rows := regular(100*ms, rel(-31*second, 31*second))
		for i := len(rows) / 2; i < len(rows); i++ {
			rows[i].time += leap
		}
		missing := assembled(t, l.Scope, store{l.place: {l.piece(rel(-32*second, 37*second), rows)}}).Missing
		if len(missing) != 1 || strings.Contains(missing[0].Detail, "clock stepped") != mayBe {
			t.Errorf("after a leap of %v s, it lacks %+v", leap.Seconds(), missing)
		}
	}
}
