package source_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestAFeedBringsNoOldValueFromBeforeALoss(t *testing.T) {
	for _, working := range [][]string{{"b", "c"}, {"b"}} {
		story(t, func(f *farm) {
			f.reportOnChange()
			f.runUntil(5)
			f.change(f.at(5), 1)
			f.runUntil(35)
			f.machines["a"].Stop()
			f.Evict("a")
			if len(working) == 1 {
				f.machines["c"].Stop()
				f.Evict("c")
			}
			f.mu.Lock()
			f.pushes = nil
			f.mu.Unlock()
			f.Apply(state.Command{Census: &state.Census{Epoch: f.Table("c").View.Epoch, LostThrough: f.at(35)}})
			f.SetRule("read nacelle temp | alert if above 70")
			f.route(working...)
			time.Sleep(900 * time.Millisecond) // After that, a carry may rightly have the value, since b had stood by.
			f.mu.Lock()
			defer f.mu.Unlock()
			if !slices.ContainsFunc(f.pushes[len(f.pushes)-1].Holes, func(h series.Hole) bool { return !h.Some }) {
				f.t.Errorf("with %v at work, the value counts as known", working)
			}
			for _, p := range f.pushes {
				if times := edgetest.Times(p.Runs); len(times) > 0 {
					f.t.Errorf("with %v at work, a value is pushed for %v", working, times[0]-f.t0)
				}
			}
		})
	}
}
