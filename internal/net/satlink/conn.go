package satlink

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// conn joins a session to a socket and a clock. One goroutine sends; the socket's
// reader brings what arrives.
type conn struct {
	peer    trust.Identity
	socket  net.PacketConn
	start   time.Time
	wake    chan struct{} // There may be something to send.
	arrived chan struct{} // There may be something to receive.
	ended   chan struct{} // The session has failed and the socket is let go.

	mu      sync.Mutex
	session *session
	addr    net.Addr
}

func newConn(s *session, peer trust.Identity, socket net.PacketConn, addr net.Addr) *conn {
	return &conn{
		session: s, peer: peer, socket: socket, addr: addr, start: time.Now(),
		wake: make(chan struct{}, 1), arrived: make(chan struct{}, 1), ended: make(chan struct{}),
	}
}

func (c *conn) Peer() trust.Identity { return c.peer }

func (c *conn) Send(msg []byte, class Class, rank int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.session.err != nil {
		return c.session.err
	}
	offer(c.wake, struct{}{})
	return c.session.queue.add(msg, class, rank)
}

func (c *conn) Receive(ctx context.Context) ([]byte, error) {
	for {
		c.mu.Lock()
		msg, ok := c.session.inbox.take()
		err := c.session.err
		c.mu.Unlock()
		if ok {
			offer(c.arrived, struct{}{}) // Another caller may be waiting for the next one.
			return msg, nil
		}
		if err != nil {
			return nil, err
		}
		select {
		case <-c.arrived:
		case <-c.ended:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *conn) Queued(class Class, rank int64) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.session.queue.ahead(class, rank)
}

func (c *conn) Rate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return 8 * c.session.pacer.usable()
}

func (c *conn) Silence() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(time.Since(c.start)-c.session.heardAt, 0)
}

func (c *conn) Close() error {
	c.mu.Lock()
	c.session.fail(ErrClosed)
	c.mu.Unlock()
	offer(c.wake, struct{}{})
	<-c.ended
	return nil
}

// handle takes a datagram with this connection's id.
func (c *conn) handle(in datagram) {
	var reply []byte
	c.mu.Lock()
	s := c.session
	switch {
	case in.kind == kindRefusal && !s.heard():
		s.fail(refusalError(in.header, in.data))
	case in.kind == kindData:
		if newest := s.receive(max(in.at.Sub(c.start), 0), in.data); newest {
			c.addr = in.from // A NAT may have moved the farm.
		}
		// Acknowledging from here keeps up with a reader that never rests.
		reply = s.dueAck(time.Since(c.start))
	}
	addr, ready := c.addr, s.inbox.waiting > 0
	c.mu.Unlock()
	if reply != nil {
		write(c.socket, addr, reply)
	}
	if ready {
		offer(c.arrived, struct{}{})
	}
	offer(c.wake, struct{}{})
}

// run sends until the session fails, and then calls release. At the farm's end it
// repeats the handshake's finish until headquarters is heard from.
func (c *conn) run(finish [][]byte, release func()) {
	defer close(c.ended)
	defer release()
	var (
		repeat   repeater
		repeatAt time.Duration
		buf      = make([]byte, maxDatagram)
		timer    = time.NewTimer(0)
	)
	defer timer.Stop()
	// The copies take at most half of a capped link.
	leastGap := time.Duration(2 * float64(len(slices.Concat(finish...))) / c.session.pacer.limit * float64(time.Second))
	for {
		c.mu.Lock()
		now := time.Since(c.start)
		out, wakeAt := c.session.next(now, buf)
		addr, failed, heard := c.addr, c.session.err != nil, c.session.heard()
		c.mu.Unlock()
		if finish != nil && !heard {
			if now >= repeatAt {
				write(c.socket, addr, finish...)
				repeatAt = now + max(repeat.next(), leastGap)
			}
			wakeAt = min(wakeAt, repeatAt)
		}
		if failed {
			write(c.socket, addr, out, out, out) // If all are lost, the peer times out.
			return
		}
		if out != nil {
			write(c.socket, addr, out)
			continue
		}
		timer.Reset(wakeAt - now)
		select {
		case <-timer.C:
		case <-c.wake:
		}
	}
}
