package field

import (
	"context"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
)

// A home that is paused or cut off can't know whether another has taken its place.
// Until it does, it acknowledges nothing, and gives up on no sensor.

// stalledAfter is longer than working holders take to acknowledge.
const stalledAfter = 500 * sample.Millisecond

// stillHome asks the other edges if this one was away. It reports false while there are too few to ask.
func stillHome(ctx context.Context, session ingest.Session) (bool, error) {
	if !session.WasAway() {
		return true, nil
	}
	err := session.Confirm(ctx)
	if errors.Is(err, ingest.ErrNotReady) {
		return false, nil
	}
	return err == nil, err
}

// trustedAcks returns how many batches are safe. Edges that return acknowledge to each other before
// they meet those that stood in, so the holders' word is not enough.
func (h *home) trustedAcks(ctx context.Context, session ingest.Session) (int, error) {
	acked := int(h.acked.Load())
	if !slices.ContainsFunc(h.waiting, func(w *write) bool { return w.needs >= 0 && w.needs <= acked }) {
		return acked, nil
	}
	if sure, err := stillHome(ctx, session); !sure {
		return 0, err
	}
	return acked, nil
}

// noteStall stops the wait for a sensor that lags, while its samples may be behind a
// message that has no answer yet, with another home, or on their way to an edge that has failed.
func (h *home) noteStall(q *sequencer, session ingest.Session, now sample.Time) {
	q.watermark.detour = min(session.WholeSince(), q.watermark.moved) > now-detourFor
	if h.acked.Load() < int64(h.sent) && now-sample.Time(h.moved.Load()) >= stalledAfter || session.WasAway() {
		q.watermark.stalled = now
	}
}
