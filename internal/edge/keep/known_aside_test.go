//go:build known

package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// See live-first in known/INDEX.txt. Each answer takes longer than the gateway's interval, so a live message is always due.
func TestKnownALiveFirstGatewayGetsToItsBacklogThoughAnswersAreSlow(t *testing.T) {
	const every = 100 * sample.Millisecond
	story(t, func(f *farm) {
		f.machines["b"].SyncTakes.Store(int64(120 * time.Millisecond))
		back := sample.Now()
		kept := back - 10*sample.Second
		for sent := back - every; kept < back && sample.Now() < back+sample.Minute; {
			through := sample.Now() - (sample.Now()-back)%every
			if through > sent {
				sent = through
			} else {
				kept += 500 * sample.Millisecond
				through = kept
			}
			<-f.sendField(1, sample.Now()-through)
		}
		if kept < back {
			t.Errorf("after a minute it still has %v s to send", (back - kept).Seconds())
		}
	})
}
