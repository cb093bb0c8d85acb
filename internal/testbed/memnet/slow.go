package memnet

import "time"

// mostServed is the most bytes of one stream that a bottleneck deals with before the next stream's turn.
const mostServed = 4 << 10

// Slowness is a bottleneck of one machine, through which goes all that its streams read and write. They take turns at it.
type Slowness struct {
	Turn time.Duration // What each turn costs, as a processor's would.
	Bits float64       // A second, as on a network port. Zero has no limit.
}

type bottleneck struct {
	Slowness
	free time.Time // When the turns that are booked will have ended.
}

// Slow puts the addresses of one machine behind a bottleneck. Its packets wait for the turns that are booked. A zero Slowness ends that.
func (w *World) Slow(addrs []string, s Slowness) {
	w.mu.Lock()
	defer w.mu.Unlock()
	shared := &bottleneck{Slowness: s}
	for _, addr := range addrs {
		if w.slow[addr] = shared; s == (Slowness{}) {
			delete(w.slow, addr)
		}
	}
}

// Drain lets every stream have its booked turn now. Turns outlast their bottleneck, and one that is far too slow may have booked minutes of them.
func (w *World) Drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, host := range w.hosts {
		for c := range host.conns {
			c.turnEnds = time.Time{}
		}
	}
	w.changed.fire()
}

// book returns when a turn for some bytes ends.
func (b *bottleneck) book(size int) time.Time {
	b.free = time.Now().Add(b.wait() + b.Turn)
	if b.Bits > 0 {
		b.free = b.free.Add(time.Duration(float64(8*size) / b.Bits * float64(time.Second)))
	}
	return b.free
}

func (b *bottleneck) wait() time.Duration {
	if b == nil {
		return 0
	}
	return max(0, time.Until(b.free))
}

// served returns when the first segment, which has arrived, will have got through the bottlenecks of both ends.
func (c *conn) served() time.Time {
	slow := c.host.world.slow
	near, far := slow[c.host.addr], slow[c.other.host.addr]
	if c.turnHas > 0 || near == nil && far == nil || c.inbox[0].data == nil {
		return c.turnEnds
	}
	for _, s := range c.inbox {
		if s.at.After(time.Now()) || c.turnHas >= mostServed {
			break
		}
		c.turnHas = min(c.turnHas+len(s.data), mostServed)
	}
	for _, b := range []*bottleneck{near, far} {
		if b != nil && b.book(c.turnHas).After(c.turnEnds) {
			c.turnEnds = b.free
		}
	}
	return c.turnEnds
}
