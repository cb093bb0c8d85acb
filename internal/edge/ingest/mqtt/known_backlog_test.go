//go:build known

package mqtt

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func TestKnownABacklogAtQoS0IsTakenWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 20*time.Microsecond)
		last := connect5(t, newFarm(t).ServeField(busy.Serving(Serve)), errorsTopic).sendBacklog(100)
		time.Sleep(1100 * time.Millisecond)
		if got := busy.Tally().Through; got != last {
			t.Errorf("%.0f s of samples are still unread", (last - got).Seconds())
		}
	})
}
