package satlink

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// conn joins a session to sockets and a clock. One goroutine sends; the sockets'
// readers bring what arrives.
type conn struct {
	peer    trust.Identity
	outlets []outlet // For each of the session's paths.
	start   time.Time
	wake    chan struct{} // There may be something to send.
	arrived chan struct{} // There may be something to receive.
	ended   chan struct{} // The session has failed and the socket is let go.

	mu      sync.Mutex
	session *session
}

// outlet is where a path's datagrams leave.
type outlet interface {
	write(datagrams ...[]byte)
	// follow takes the address that the path's newest datagram came from. A NAT may have moved the farm.
	follow(net.Addr)
}

func newConn(s *session, peer trust.Identity, outlets []outlet) *conn {
	return &conn{
		session: s, peer: peer, outlets: outlets, start: time.Now(),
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
	return 8 * c.session.rate()
}

func (c *conn) Paths() (states []PathState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.session.paths {
		states = append(states, PathState{
			Name: p.name, Up: p.isUp(time.Since(c.start)),
			Bits: 8 * p.pacer.usable(), RoundTrip: p.pacer.roundTrip(), Metered: p.metered,
		})
	}
	return states
}

func (c *conn) Expect(bits float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.session.paths {
		switch {
		case len(c.session.paths) == 1:
			p.pacer.setRate(bits / 8)
			p.sounds, p.pacer.promising, p.pacer.testedAt = true, false, time.Since(c.start)
		case !p.metered && !p.sounds: // A sum says nothing of each.
			p.sound()
		}
	}
}

func (c *conn) HoldBulk(length time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.session.paths {
		p.pacer.holdBulk = max(p.pacer.holdBulk, time.Since(c.start)+length)
		p.pacer.sharedUntil = p.pacer.holdBulk
	}
}

func (c *conn) Silence() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(time.Since(c.start)-c.session.heardAt, 0)
}

func (c *conn) Vouched() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	var sentAt time.Duration
	for _, p := range c.session.paths {
		sentAt = max(sentAt, p.flight.ackedAt)
	}
	return c.start.Add(sentAt)
}

func (c *conn) Close() error {
	c.mu.Lock()
	c.session.fail(ErrClosed)
	c.mu.Unlock()
	offer(c.wake, struct{}{})
	<-c.ended
	return nil
}

// handle takes a datagram that may be for one of this connection's paths.
func (c *conn) handle(in datagram) {
	s := c.session
	index := in.id - s.paths[0].id
	if index >= uint32(len(s.paths)) {
		return
	}
	var reply []byte
	c.mu.Lock()
	switch {
	case in.kind == kindRefusal && !s.heard():
		s.fail(refusalError(in.header, in.data))
	case in.kind == kindData:
		if newest := s.paths[index].receive(max(in.at.Sub(c.start), 0), in.data); newest {
			c.outlets[index].follow(in.from)
		}
		// Acknowledging from here keeps up with a reader that never rests.
		reply = s.paths[index].dueAck(time.Since(c.start))
	}
	ready := s.inbox.waiting > 0
	c.mu.Unlock()
	if reply != nil {
		c.outlets[index].write(reply)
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
	leastGap := time.Duration(2 * float64(len(slices.Concat(finish...))) / c.session.paths[0].pacer.limit * float64(time.Second))
	for {
		c.mu.Lock()
		now := time.Since(c.start)
		out, index, wakeAt := c.session.next(now, buf)
		failed, heard := c.session.err != nil, c.session.heard()
		c.mu.Unlock()
		if finish != nil && !heard {
			if now >= repeatAt {
				c.outlets[0].write(finish...)
				repeatAt = now + max(repeat.next(), leastGap)
			}
			wakeAt = min(wakeAt, repeatAt)
		}
		if failed {
			c.takeLeave(now)
			return
		}
		if out != nil {
			c.outlets[index].write(out)
			continue
		}
		timer.Reset(wakeAt - now)
		select {
		case <-timer.C:
		case <-c.wake:
		}
	}
}

func (c *conn) takeLeave(now time.Duration) {
	c.mu.Lock()
	farewells := c.session.farewells(now)
	c.mu.Unlock()
	for i, out := range farewells {
		c.outlets[i].write(out, out, out) // If all are lost, the peer times out.
	}
}
