package ingest

import (
	"maps"
	"net"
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

// Sender is a gateway, as far as its credentials and its host tell it from others.
type Sender struct{ name, host string }

// SenderAt takes the name in its credentials, and its address with a port.
func SenderAt(name, address string) Sender {
	host, _, _ := net.SplitHostPort(address)
	return Sender{name, host}
}

// Paces knows which senders have lately spent over a quarter of their time waiting for a backlog's answers. It is safe for concurrent use.
type Paces struct {
	mu    sync.Mutex
	until map[Sender]sample.Time
}

// NewPaces returns one that knows of no wait.
func NewPaces() *Paces { return &Paces{until: map[Sender]sample.Time{}} }

// IsPaced reports whether a sender is one of those.
func (p *Paces) IsPaced(s Sender) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return sample.Now() < p.until[s]
}

// NoteWait takes one that ends now.
func (p *Paces) NoteWait(s Sender, since sample.Time) {
	now := sample.Now()
	wait := now - since
	if wait < leastWait {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until[s] == 0 {
		maps.DeleteFunc(p.until, func(_ Sender, until sample.Time) bool { return until < now })
	}
	earned := pacedFor
	if wait < longWait {
		earned = min(earned, max(0, p.until[s]-since)+3*wait)
	}
	p.until[s] = now + earned
}
