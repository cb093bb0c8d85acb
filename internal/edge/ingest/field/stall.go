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
	// onWaking is how soon after it a change must be read to count as having waited. To take a
	// new one for that would put it before those that it followed.
	onWaking = 250 * sample.Millisecond
)

// Stalls notices when this process has stood still.
type Stalls struct {
	mu     sync.Mutex
	looked sample.Time
	last   sample.Span
}

// Watch looks at the clock until stop is called.
func (s *Stalls) Watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		looks := chans.Every(ctx, lookEvery)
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

// ReadOn says that the write is read from a connection that was made at some time, and that closes a channel when the gateway ends it.
// If this process has since stood still, the gateway may have given it up and gone on at another edge. Nothing in the write may then outrank what it has sent there.
func (w *Write) ReadOn(connected sample.Time, hungUp <-chan struct{}) {
	if since := w.in.Stalls.UnreadSince(); since >= connected {
		w.Came, w.woke, w.hungUp = min(since, w.Arrived), w.in.Stalls.woke(), hungUp
	}
}

// untimedCame returns the time for a sample that has none. One that is read on waking came at some time in the stall.
// If its gateway has waited, it is that one's latest. If the gateway has left, it is from before all that was sent elsewhere.
func (w *Write) untimedCame() sample.Time {
	if w.Came == w.Arrived {
		return w.untimed
	}
	// The end of the connection lies behind the data, and may not have been read yet.
	select {
	case <-w.hungUp:
	case <-time.After(time.Until((w.woke + onWaking).UTC())):
	}
	select {
	case <-w.hungUp:
		return min(w.untimed, w.Came+sample.Time(lookEvery)) // The stall had begun by then.
	default:
		return w.untimed
	}
}

// CameAt returns when a message came, as near to its own time as is possible.
func (w *Write) CameAt(sent sample.Time) sample.Time { return min(max(sent, w.Came), w.Arrived) }

// changesCame returns when a part's changes came, which orders those that share a time. The caller holds t.mu.
func (t *turbine) changesCame(w *Write, p *Part, onChange []sample.KindID) sample.Time {
	if w.Came == w.Arrived || w.Arrived-w.woke > onWaking {
		return w.Arrived
	}
	for _, kind := range onChange {
		for _, r := range p.readings[kind] {
			switch {
			case !r.IsSample():
			case r.Farm() > w.woke: // It was not yet sent when the stall ended.
				t.staleCame = max(t.staleCame, w.Arrived)
			default:
				t.staleCame = max(t.staleCame, w.CameAt(r.Farm()))
			}
		}
	}
	return w.CameAt(t.staleCame)
}

// woke returns when the last stall ended.
func (s *Stalls) woke() sample.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.To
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
