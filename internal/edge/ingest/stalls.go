package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// LookEvery is how often a process looks at its clock. It has stood still if it has not for leastStall.
	LookEvery, leastStall = 100 * time.Millisecond, 500 * sample.Millisecond
	// catchUp is how long it may then take to read what came meanwhile.
	catchUp = 2 * sample.Second
	// LongStall is one that a gateway may not wait out.
	LongStall = 2 * sample.Second
	// keptStalls is how many long ones are remembered.
	keptStalls = 64
)

// Stalls notices when this process has stood still.
type Stalls struct {
	mu     sync.Mutex
	looked sample.Time
	last   sample.Span
	long   sample.Spans // It is replaced, never changed.
}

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
func (s *Stalls) Woke() sample.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.To
}

// Long returns the latest stalls that a gateway may not have waited out.
func (s *Stalls) Long() sample.Spans {
	s.UnreadSince() // One may just have ended.
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.long
}

// UnreadSince returns the earliest time at which what is read now may have come.
func (s *Stalls) UnreadSince() sample.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := sample.Now()
	if s.looked != 0 && now-s.looked > leastStall {
		if s.looked-s.last.To > catchUp {
			s.last.From = s.looked
		}
		s.last.To = now
	}
	if s.looked != 0 && now-s.looked >= LongStall {
		long := s.long.Add(sample.Span{From: s.looked, To: now})
		s.long = long[max(0, len(long)-keptStalls):]
	}
	s.looked = now
	if now-s.last.To <= catchUp {
		return s.last.From
	}
	return now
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
