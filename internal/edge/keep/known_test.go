//go:build known

package keep_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// This is expected to fail: see known/README.md.

func TestKnownATwinsArrivalsFollowNoEdgeThatIsSecondsAhead(t *testing.T) {
	story(t, func(f *farm) {
		origin, start := sample.Now()-sample.Second, sample.Now()
		f.sendTwinAt(start, "a", origin, 1, 10)
		f.sendTwinAt(start+4*sample.Second, "c", origin, 11, 20)
		last := f.sendTwinAt(start+sample.Millisecond, "b", origin, 21, 30)
		if got := f.machines["a"].Log.Read(last.query()).Entries; got[0].Arrived > start+sample.Second {
			t.Errorf("nothing is heard for %.0f s", (got[0].Arrived - start).Seconds())
		}
	})
}
