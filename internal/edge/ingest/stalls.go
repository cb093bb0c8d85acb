package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// LookEvery is how often a process looks at its clock.
	LookEvery = 100 * time.Millisecond
	// LongStall is one that a gateway may not wait out.
	LongStall = presence.LongFreeze
)

// Stalls shows the clock to a process's Freezes.
type Stalls struct{ Freezes presence.Freezes }

// Watch looks at the clock until stop is called.
func (s *Stalls) Watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		looks := chans.Every(ctx, LookEvery)
		for {
			s.UnreadSince()
			select {
			case <-ctx.Done():
				return
			case <-looks:
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// Woke returns when the last stall ended.
func (s *Stalls) Woke() sample.Time { return s.Freezes.Last(time.Now()).To }

// UnreadSince returns the earliest time at which what is read now may have come.
func (s *Stalls) UnreadSince() sample.Time { return s.Freezes.UnreadSince(time.Now()) }

// batchCame returns when a batch came that is read now, on a connection that was made at some time.
// One that has lain unread through a stall is no sign that its gateway is sending.
func (s *Stalls) batchCame(span sample.Span, connected, now sample.Time) sample.Time {
	since, woke := s.UnreadSince(), s.Woke()
	if since < connected || woke-since < LongStall || span.To > woke {
		return now
	}
	return min(max(span.To, since), now)
}
