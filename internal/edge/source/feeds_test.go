package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/sched"
)

// No rule reads the group any more, and snapshots' work has every turn of its new primary.
func TestAWindowsEndWaitsForNoOtherWorkAfterAFailover(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.SetRule(withAndWithoutReader[1])
		f.stream(40, 66)
		defer f.machines["b"].Clog(f.t, sched.Snapshots)()
		f.machines["a"].Stop()
		f.Evict("a")
		f.route("b", "c")
		f.stream(66, 70)
		f.wantPiece(f.span(65, 70), 0, f.span(65, 70))
	})
}

func TestANewPrimaryRecordsThePastOnlyWhenItIsPulled(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.stream(40, 75)
		f.machines["a"].Stop()
		f.Evict("a")
		f.route("b", "c")
		f.stream(75, 80)
		if bytes := f.stages["b"].RecorderBytes(); bytes > 0 {
			t.Errorf("it has recorded %d bytes", bytes)
		}
		f.wantPiece(f.span(10, 70), 0, f.span(10, 70))
	})
}
