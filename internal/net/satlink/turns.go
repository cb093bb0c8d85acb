package satlink

import (
	"sync"
	"time"
)

const (
	// A hello and its answer take about 1.6 and 2.4 kB. One in each helloEvery leaves the slowest
	// link room to empty its queues, so a dial always gets through in the end.
	helloEvery = time.Second
	// After a rest, up to mostHellos go without waiting: one for each bitsAHello of the link's cap.
	mostHellos = 6
	bitsAHello = 32e3
)

// Turns spaces the hellos of all the dials that share it. It is safe for concurrent use.
type Turns struct {
	ahead time.Duration // How far hellos may get ahead of the steady pace.

	mu   sync.Mutex
	next time.Time // The next hello's time, at that pace.
}

// NewTurns returns the turns for a link with some Options.MaxBits.
func NewTurns(maxBits float64) *Turns {
	atOnce := float64(mostHellos)
	if maxBits > 0 {
		atOnce = min(max(maxBits/bitsAHello, 1), mostHellos)
	}
	return &Turns{ahead: time.Duration(atOnce-1) * helloEvery}
}

// take books the first free turn, and returns how far off it is. It books none that is further off than within.
func (t *Turns) take(within time.Duration) (wait time.Duration, booked bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if t.next.Before(now) {
		t.next = now
	}
	wait = max(t.next.Sub(now)-t.ahead, 0)
	if wait > within {
		return 0, false
	}
	t.next = t.next.Add(helloEvery)
	return wait, true
}

// renew frees all turns, as after a rest.
func (t *Turns) renew() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.next = time.Time{}
}
