package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/socket"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/series"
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

// came returns the arrival of a batch that is read now. If its gateway has hung up, that has sent it again to another edge,
// or has stopped. The batch then shows no more than the one before it did of how long the gateway was sending.
func (g *gateway) came(span sample.Span) sample.Time {
	connected := sample.At(g.started)
	came := g.Stalls.batchCame(span, connected, sample.Now())
	if came-span.To > series.Timely && socket.HasEnded(g.socket) {
		came = min(came, max(span.To, connected, g.lastCame))
	}
	g.lastCame = came
	return came
}

// batchCame returns when a batch came that is read now, on a connection that was made at some time.
// One that has lain unread through a stall is no sign that its gateway is sending.
func (s *Stalls) batchCame(span sample.Span, connected, now sample.Time) sample.Time {
	since, woke := s.UnreadSince(), s.Woke()
	if since < connected || woke-since < LongStall || span.To > woke {
		return now
	}
	return min(max(span.To, since), now)
}
