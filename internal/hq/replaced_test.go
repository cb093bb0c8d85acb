package hq_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The later one's Welcome lacks the piece, so its farm will send that again.
func TestAConnectionThatIsReplacedAtAnotherMachineHasNothingAcknowledged(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		scope, old := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.farm(1)
		old.connect(r.machines[0], records.Hello{})
		time.Sleep(time.Second)
		r.farm(1).connect(r.machines[1], records.Hello{})
		pieces := r.pieces(scope, 1, always)[:1]
		if time.Sleep(10 * time.Millisecond); !old.pipe.isClosed() {
			n := old.post(records.Up{Pieces: pieces, Marks: marksOf(pieces, 0)})
			time.Sleep(100 * time.Millisecond)
			r.Errorf("it is still open, and its piece is acknowledged: %t", old.isSaved(n))
		}
	})
}
