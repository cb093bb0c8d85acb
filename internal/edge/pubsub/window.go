package pubsub

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// A replay may run this far ahead of its acknowledgements, in both time and bytes.
const (
	replayWindow = 2 * sample.Second
	replayBytes  = 256 << 10
	// replayEntry is how much of a replay goes to the holders at once.
	replayEntry = replayWindow / 2
	replayPoll  = 5 * time.Millisecond
	// replayPatience bounds one batch's wait, so that a holder's failure stops nothing.
	replayPatience = 500 * time.Millisecond
)

func replayed(span sample.Span) bool { return span.To <= sample.Now()-replayWindow }

// awaitWindow slows a replay to the pace of its holders. Without it, a farm's replays fill
// every queue, the acknowledgements come too late, and the gateways move and start again.
// A live batch never waits.
func (s *session) awaitWindow(span sample.Span) {
	if !replayed(span) {
		return
	}
	for start := time.Now(); s.windowFull() && time.Since(start) < replayPatience; {
		time.Sleep(replayPoll)
	}
}

func (s *session) windowFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil || !s.enough || s.bytes < replayBytes || s.end-s.unacked[0].Span.To < replayWindow {
		return false
	}
	// Nothing is acknowledged until a holder that is out of reach has been replaced.
	return !slices.ContainsFunc(s.targets, func(t target) bool { return t.needed && !s.node.Mesh.Reachable(t.edge) })
}
