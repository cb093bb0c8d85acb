package influx

import (
	"maps"
	"sync"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway sends the next part of a backlog when the last is answered. If it spends much of its time waiting, its
// arrivals show the farm's pace, and nothing of its clock. That goes by its sender, since each write may have a new connection.

const (
	// A wait of under leastWait is that of an idle farm. One of longWait marks its sender for pacedFor, in which it may write to other edges.
	leastWait, longWait = 50 * sample.Millisecond, 500 * sample.Millisecond
	pacedFor            = 10 * sample.Second
)

// sender is a gateway, as far as its credentials and its host tell it from others.
type sender struct{ name, host string }

// paces knows which senders have lately spent over a quarter of their time waiting for a backlog's answers. It is safe for concurrent use.
type paces struct {
	mu    sync.Mutex
	until map[sender]sample.Time
}

func (p *paces) isPaced(s sender) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return sample.Now() < p.until[s]
}

// noteWait takes one that ends now.
func (p *paces) noteWait(s sender, since sample.Time) {
	now := sample.Now()
	wait := now - since
	if wait < leastWait {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until[s] == 0 {
		maps.DeleteFunc(p.until, func(_ sender, until sample.Time) bool { return until < now })
	}
	earned := pacedFor
	if wait < longWait {
		earned = min(earned, max(0, p.until[s]-since)+3*wait)
	}
	p.until[s] = now + earned
}
