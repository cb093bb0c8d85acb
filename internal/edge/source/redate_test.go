package source

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// A watch calls for a look each second, and none finds anything.
func TestABacklogThatTheFarmHoldsBackIsSeldomLookedAt(t *testing.T) {
	for behind, want := range map[sample.Time]int{sample.Second: 32, 20 * sample.Second: 4} {
		var m misdated
		looks := 0
		for now := sample.Hour; now < sample.Hour+32*sample.Second; now += sample.Second {
			m.callForLook(sample.Hour, now)
			if m.isLookDue(mesh.Backlog{Kinds: sample.KindsOf(0), From: now - behind}, now) {
				looks, m.open, m.agreed, m.next = looks+1, 0, now, now+leastRest
			}
		}
		if looks != want {
			t.Errorf("%v s behind, it took %d looks, want %d", behind.Seconds(), looks, want)
		}
	}
}
