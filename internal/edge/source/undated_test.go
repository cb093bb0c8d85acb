package source_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Rules get samples that were logged before their channel had a feed, as after a failover. Their alerts must wait as any others would.
func TestAFeedThatBeginsAfterAStepBackIsInDoubt(t *testing.T) {
	for _, ahead := range []sample.Time{0, -20} {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			f.machines["a"].Stop()
			f.streamField(40, 41, ahead)
			f.Evict("a")
			f.route("b", "c")
			f.runUntil(42)
			f.Read(func(farm *state.State) {
				waits := slices.ContainsFunc(farm.Undated, func(u state.Undated) bool { return u.Group == nacelle && u.Span().Has(f.at(41+ahead)) })
				if waits != (ahead != 0) {
					t.Errorf("after a step of %d s, the ledger has the doubts %+v", ahead, farm.Undated)
				}
			})
		})
	}
}
