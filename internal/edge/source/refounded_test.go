package source_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestAFeedBringsNoOldValueFromBeforeALoss(t *testing.T) {
	story(t, func(f *farm) {
		f.reportOnChange()
		f.runUntil(5)
		f.change(f.at(5), 1)
		f.runUntil(35)
		f.machines["a"].Stop()
		f.Evict("a")
		f.mu.Lock()
		f.pushes = nil
		f.mu.Unlock()
		f.Apply(state.Command{Census: &state.Census{Epoch: f.Table("c").View.Epoch, LostThrough: f.at(35)}})
		f.SetRule("read nacelle temp | alert if above 70")
		f.route("b", "c")
		f.runUntil(40)
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, p := range f.pushes {
			if times := edgetest.Times(p.Runs); len(times) > 0 {
				f.t.Errorf("a value is pushed for %v", times[0]-f.t0)
			}
		}
	})
}
