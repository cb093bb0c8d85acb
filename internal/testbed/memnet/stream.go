package memnet

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// window is how much may be unread before Write waits.
const window = 1 << 20

type segment struct {
	data []byte // Nil for the end of the stream.
	at   time.Time
	from string // For a packet.
	read []func()
}

// Watched is any stream of a World.
type Watched interface {
	// WhenRead starts a function once the other end has read all that has been written.
	WhenRead(func())
}

func (c *conn) WhenRead(f func()) {
	c.host.world.mu.Lock()
	defer c.host.world.mu.Unlock()
	if inbox := c.other.inbox; len(inbox) > 0 {
		inbox[len(inbox)-1].read = append(inbox[len(inbox)-1].read, f)
	} else if !c.other.closed {
		go f()
	}
}

// conn is one end of a stream. The world's mutex guards it.
type conn struct {
	host      *Host
	other     *conn
	out       *path
	roundTrip time.Duration

	inbox           []segment
	unread          int
	holds           int // If not zero, it takes the place of window.
	closed          bool
	reset           bool // The other end knows that this one is closed.
	readBy, writeBy time.Time
	readable, room  signal
	// On a starved path, nothing is read before flows, and the next stall is due at stalls.
	flows, stalls time.Time
	// Its last turn at a bottleneck ends at turnEnds, and has so many bytes left.
	turnEnds time.Time
	turnHas  int
}

func (c *conn) Peer() trust.Identity { return c.other.host.id }
func (c *conn) LocalAddr() net.Addr  { return Addr(c.host.addr) }
func (c *conn) RemoteAddr() net.Addr { return Addr(c.other.host.addr) }

// SetReadBuffer bounds what may be unread at twice some size, as Linux does.
func (c *conn) SetReadBuffer(size int) error {
	c.host.world.mu.Lock()
	defer c.host.world.mu.Unlock()
	c.holds = 2 * size
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	w := c.host.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for !c.closed {
		var at time.Time
		if cut := c.other.out.cut; len(c.inbox) > 0 && !c.host.paused && (cut.IsZero() || !c.inbox[0].at.After(cut)) {
			if at = c.due(); !at.After(time.Now()) {
				at = c.served()
			}
			if !at.After(time.Now()) {
				return c.take(p)
			}
		}
		if err := w.await(&c.readable, at, c.readBy); err != nil {
			return 0, err
		}
	}
	return 0, net.ErrClosed
}

// due returns when the first segment can be read.
func (c *conn) due() time.Time {
	if p, rng := c.other.out, c.host.world.rng; p.stall > 0 && time.Now().After(c.stalls) {
		c.flows = time.Now().Add(time.Duration(rng.Int64N(int64(p.stall))))
		c.stalls = c.flows.Add(time.Duration(rng.Int64N(int64(p.flow))))
	}
	if c.flows.After(c.inbox[0].at) {
		return c.flows
	}
	return c.inbox[0].at
}

func (c *conn) take(p []byte) (int, error) {
	first := &c.inbox[0]
	if first.data == nil {
		return 0, io.EOF
	}
	if c.turnHas > 0 {
		p = p[:min(len(p), c.turnHas)]
	}
	n := copy(p, first.data)
	c.turnHas = max(0, c.turnHas-n)
	if first.data = first.data[n:]; len(first.data) == 0 {
		for _, f := range first.read {
			go f()
		}
		c.inbox[0] = segment{}
		c.inbox = c.inbox[1:]
	}
	c.unread -= n
	c.other.room.fire()
	return n, nil
}

func (c *conn) Write(p []byte) (done int, err error) {
	w := c.host.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for done < len(p) {
		switch {
		case c.closed:
			return done, net.ErrClosed
		case c.refused():
			return done, syscall.ECONNRESET
		case c.host.paused || c.other.unread >= cmp.Or(c.other.holds, window):
			if err := w.await(&c.room, time.Time{}, c.writeBy); err != nil {
				return done, err
			}
		default:
			size := window / 4
			if c.other.holds > 0 {
				size = c.other.holds - c.other.unread
			}
			if l := c.out.lane; l != nil && l.Bits > 0 { // On a slow path, a large write trickles in.
				size = min(size, max(1500, int(l.Bits/8/100)))
			}
			part := p[done:min(len(p), done+size)]
			c.send(bytes.Clone(part))
			done += len(part)
		}
	}
	return done, nil
}

// refused reports whether the other end is gone and something there can say so.
func (c *conn) refused() bool {
	there := c.other.host
	return c.other.closed && c.out.cut.IsZero() && c.other.out.cut.IsZero() &&
		(c.other.reset || c.host.world.hosts[there.addr] != there)
}

func (c *conn) send(data []byte) {
	at, _ := c.host.world.transit(c.out, len(data), false)
	c.other.inbox = append(c.other.inbox, segment{data: data, at: at})
	c.other.unread += len(data)
	if len(c.other.inbox) == 1 {
		c.other.readable.fire()
	}
}

func (c *conn) shut(tell bool) {
	if c.closed {
		return
	}
	c.closed, c.reset, c.inbox = true, tell, nil
	delete(c.host.conns, c)
	if tell {
		c.send(nil)
	}
	c.readable.fire()
	c.room.fire()
	c.other.room.fire()
}

func (c *conn) Close() error { return c.locked(func() { c.shut(true) }) }

func (c *conn) SetDeadline(t time.Time) error {
	return c.locked(func() { c.readBy, c.writeBy = t, t; c.readable.fire(); c.room.fire() })
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.locked(func() { c.readBy = t; c.readable.fire() })
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.locked(func() { c.writeBy = t; c.room.fire() })
}

func (c *conn) locked(change func()) error {
	c.host.world.mu.Lock()
	defer c.host.world.mu.Unlock()
	change()
	return nil
}
