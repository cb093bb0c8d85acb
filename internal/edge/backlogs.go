package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// runBacklogs keeps the farm told of how far this edge is behind its gateways.
func (e *Edge) runBacklogs(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(time.Second)) {
		e.backlogs.Tell(e.gate.Behind())
	}
}
