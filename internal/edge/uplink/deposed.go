package uplink

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

// A leader may have a successor that it has not heard of, who has had the same pieces acknowledged. Headquarters then ends its connection.
// So it holds its pieces just after it has stood still, and while it hears neither its farm nor headquarters.
// What it hears first after that may have lain in a queue since before its connection ended, so it waits for an answer to something later.

const (
	// No election ends within shortestElection.
	shortestElection = 450 * time.Millisecond
	// heardWithin is a few of a leader's heartbeats.
	heardWithin = 300 * time.Millisecond
)

// waking notices when the process has stood still.
type waking struct {
	mu           sync.Mutex
	seenAt, woke time.Time
}

// isUnsure reports whether it has only just woken.
func (w *waking) isUnsure() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if !w.seenAt.IsZero() && now.Sub(w.seenAt) > shortestElection {
		w.woke = now
	}
	w.seenAt = now
	return now.Sub(w.woke) < heardWithin
}

// mayBeDeposed reports whether it has only just woken, or hears nobody.
func (s *session) mayBeDeposed() bool {
	isUnsure := s.waking.isUnsure() || s.conn.Silence() >= justHeard && !s.Farm.Led()
	if isUnsure {
		s.unsureAt.Store(int64(sample.Now()))
	}
	return isUnsure
}

// watchLead ends the session once another edge leads.
func (s *session) watchLead(ctx context.Context) error {
	for ok := true; ok; ok = chans.Sleep(ctx, chans.UntilNext(leaderEvery)) {
		if s.mayBeDeposed(); s.isDeposed() {
			return errDeposed
		}
	}
	return ctx.Err()
}

// awaitLead comes before a piece is sent. A deputy's copies need no lead.
func (s *session) awaitLead(ctx context.Context) error {
	if _, isDeputy := s.conn.(copying); isDeputy {
		return nil
	}
	for s.mayBeDeposed() {
		if !chans.Sleep(ctx, overdueEvery) {
			return ctx.Err()
		}
	}
	// Later breaks don't put this off, or a farm with no quorum would send nothing over a link that often pauses.
	unsureAt := sample.Time(s.unsureAt.Load())
	for s.mayBeDeposed() || unsureAt != 0 && !s.Farm.Led() && sample.At(s.conn.Vouched()) < unsureAt {
		if !chans.Sleep(ctx, overdueEvery) {
			return ctx.Err()
		}
	}
	if s.isDeposed() {
		return errDeposed
	}
	return nil
}
