//go:build known

package dating

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// See twin-dated in known/INDEX.txt. A twin with a right clock sends a minute's backlog to edges that crawl.
// One message is held up for 4 s, and the next overtake it on the other stream.
func TestKnownATwinsOvertakenMessageHasNoBacklogDatedInFull(t *testing.T) {
	const (
		period, message, heldUp = 100 * sample.Millisecond, 500 * sample.Millisecond, 4 * sample.Second
		off                     = 1000 * sample.Hour
		back, overtaken         = off + sample.Minute, off + 20*sample.Second
	)
	var stamps Stamps
	for stamp := off - 10*sample.Second; stamp < back+sample.Minute; stamp += period {
		arrived, sent := stamp, stamp/message*message
		if stamp >= off {
			arrived = max(sent+message, back+(sent-off)/4)
		}
		if sent == overtaken {
			arrived += heldUp
		}
		if stamps.Add(&Sample{Stamp: stamp, Arrived: arrived}, period) {
			t.Fatalf("the sample of %.1f s into the outage is taken for evidence", (stamp - off).Seconds())
		}
	}
}
