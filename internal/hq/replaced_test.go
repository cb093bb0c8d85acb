package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A leader that is cut off from its farm goes on sending, also what its successor has had acknowledged.
func TestAFarmsConnectionEndsAsSoonAsAnotherMachineHasANewer(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		old, next := r.farm(1), r.farm(1)
		old.connect(r.machines[0], records.Hello{})
		old.wait(time.Second)
		next.connect(r.machines[1], records.Hello{})
		if next.wait(600 * time.Millisecond); !old.pipe.isClosed() || next.pipe.isClosed() {
			r.Errorf("the old connection is closed: %t, and the new: %t", old.pipe.isClosed(), next.pipe.isClosed())
		}
	})
}
