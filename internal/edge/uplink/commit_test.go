package uplink

import (
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/edge/state"
)

func TestASlowCommitKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, 1, 0)
		r.givesUp.Store(true)
		r.raise(1)
		r.slowest()
		greeted := r.greeted()
		r.Read(func(farm *state.State) {
			if len(greeted) != 1 || len(farm.Unsent) > 0 {
				t.Errorf("the farm greeted %v, and has %d unsent alerts", greeted, len(farm.Unsent))
			}
		})
	})
}
