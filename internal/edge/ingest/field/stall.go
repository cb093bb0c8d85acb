package field

import (
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A process has stood still if it has not looked at its clock for leastStall.
	lookEvery, leastStall = 100 * time.Millisecond, 500 * sample.Millisecond
	// catchUp is how long it may then take to read what came meanwhile.
	catchUp = 2 * sample.Second
)

// Stalls notices when this process has stood still.
type Stalls struct {
	mu     sync.Mutex
	looked sample.Time
	last   sample.Span
}

// Watch looks at the clock until ctx ends.
func (s *Stalls) Watch(ctx context.Context) {
	looks := chans.Every(ctx, lookEvery)
	for {
		s.UnreadSince()
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
	}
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
	s.looked = now
	if now-s.last.To <= catchUp {
		return s.last.From
	}
	return now
}
