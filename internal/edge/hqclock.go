package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// After a blackout, every edge's clock may go on from where it stopped. Nothing in the farm tells that from gateways that have all
// turned fast. Headquarters' clock does, and each new connection brings its time into the ledger.

// hqPatience is how long after its start an edge awaits that: an election, a connection and a commit.
const hqPatience = 6 * time.Second

// hqClock is the first time of headquarters' that the ledger has had since this process began, and when it was applied here.
type hqClock struct {
	time    sample.Time
	applied time.Time
}

// HQTime returns the present by headquarters' clock, or zero if that is not known or the farm has not started afresh.
// Just after a blackout it waits for that.
func (s sink) HQTime(ctx context.Context) sample.Time {
	for {
		s.replica.mu.RLock()
		clock, farm := s.replica.hqClock, s.replica.State
		n := len(farm.Standstills)
		wasDark := n > 0 && farm.Standstills[n-1].Span.To >= sample.At(s.started)
		s.replica.mu.RUnlock()
		switch {
		case !wasDark && s.Led():
			return 0
		case clock.time != 0:
			return clock.time + sample.Time(time.Since(clock.applied))
		case time.Since(s.started) > hqPatience || !chans.Sleep(ctx, mesh.Beat):
			return 0
		}
	}
}
