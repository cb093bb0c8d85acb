package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
)

const (
	// currentFor is how long an edge vouches for its answers after it last knew that it had every change.
	currentFor = 2 * time.Second
	// A pause as long as frozenAfter may have let the farm go on without this edge.
	frozenAfter = time.Second
)

// currency knows when an edge last had all that its farm had committed. Being in touch with a leader
// doesn't show that: a machine that was frozen wakes up believing so, and hears old messages first.
type currency struct{ at atomic.Pointer[time.Time] }

func (c *currency) holds() bool {
	at := c.at.Load()
	return at != nil && time.Since(*at) < currentFor
}

// keep goes on until ctx ends. After each break in following a leader, it asks for new proof.
func (c *currency) keep(ctx context.Context, led func() bool, barrier func(context.Context) error) {
	var proved bool
	var last time.Time
	for beats := chans.Every(ctx, mesh.Beat); ; {
		select {
		case <-ctx.Done():
			return
		case <-beats:
		}
		now := time.Now()
		switch {
		case !led():
			proved = false
		case !proved || now.Sub(last) > frozenAfter:
			try, cancel := context.WithTimeout(ctx, currentFor)
			proved = barrier(try) == nil
			cancel()
		}
		if proved {
			c.at.Store(&now)
		}
		last = now
	}
}
