package pubsub

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// rushAlerts is how many alerts in one ledger entry make a rush.
	rushAlerts = 16
	// rushGap is the pause between entries that ends one.
	rushGap = 300 * time.Millisecond
	// failoverRush is how long tasks get to catch up.
	failoverRush = time.Second
	// longestRush bounds one, and is also the least time until the next, so nothing starves.
	longestRush = 1500 * time.Millisecond
)

// rush is the second or so in which a storm's alerts are committed and shown, or in which a
// failed edge's tasks catch up elsewhere. Bulk work for snapshots and repairs waits for its
// end, since it needs the same two cores.
type rush struct {
	mu           sync.Mutex
	began, until time.Time
}

// NoteAlerts tells how many new alerts a ledger entry had.
func (r *rush) NoteAlerts(count int) {
	if count >= rushAlerts {
		r.hurry(rushGap)
	}
}

// hurry starts a rush, or makes it last for a time from now.
func (r *rush) hurry(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if now.Sub(r.began) > 2*longestRush {
		r.began = now
	}
	r.until = r.began.Add(min(max(now.Sub(r.began)+d, r.until.Sub(r.began)), longestRush))
}

// Yield returns when there is no rush, or ctx has ended.
func (r *rush) Yield(ctx context.Context) {
	for {
		r.mu.Lock()
		left := time.Until(r.until)
		r.mu.Unlock()
		if left <= 0 || !chans.Sleep(ctx, left) {
			return
		}
	}
}
