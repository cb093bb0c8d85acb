package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
)

const classes = 3

// tcpConn is transport.Conn on TLS over kernel TCP. Each class has a connection of
// its own, so that a lost bulk packet never holds up an alert.
type tcpConn struct {
	lanes    [classes]*tls.Conn
	received chan []byte
	ctx      context.Context
	end      context.CancelCauseFunc

	mu     sync.Mutex
	wake   *sync.Cond
	queues [classes][]queued // By rank.
}

type queued struct {
	msg  []byte
	rank int64
}

// control runs f on a lane's socket.
func control(lane *tls.Conn, f func(fd int) error) error {
	raw, err := lane.NetConn().(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var inner error
	err = raw.Control(func(fd uintptr) { inner = f(int(fd)) })
	return errors.Join(err, inner)
}

// tune sets the congestion control, and keeps the backlog out of the kernel, where
// ranks could not reorder it.
func tune(lane *tls.Conn, algorithm string) error {
	return control(lane, func(fd int) error {
		return errors.Join(
			unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm),
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 32<<10))
	})
}

func newTCPConn(lanes [classes]*tls.Conn) *tcpConn {
	c := &tcpConn{lanes: lanes, received: make(chan []byte, 1024)}
	c.ctx, c.end = context.WithCancelCause(context.Background())
	c.wake = sync.NewCond(&c.mu)
	for class := range lanes {
		go func() { c.end(c.write(class)) }()
		go func() { c.end(c.read(class)) }()
	}
	return c
}

func (c *tcpConn) write(class int) error {
	for {
		c.mu.Lock()
		for len(c.queues[class]) == 0 && c.ctx.Err() == nil {
			c.wake.Wait()
		}
		var batch []byte
		for len(c.queues[class]) > 0 && len(batch) < 16<<10 {
			msg := c.queues[class][0].msg
			c.queues[class] = c.queues[class][1:]
			batch = append(binary.BigEndian.AppendUint32(batch, uint32(len(msg))), msg...)
		}
		c.mu.Unlock()
		if _, err := c.lanes[class].Write(batch); err != nil || c.ctx.Err() != nil {
			return err
		}
	}
}

func (c *tcpConn) read(class int) error {
	r := bufio.NewReader(c.lanes[class])
	for {
		var size uint32
		if err := binary.Read(r, binary.BigEndian, &size); err != nil {
			return err
		}
		if size > satlink.MaxMessage {
			return satlink.ErrTooLarge
		}
		msg := make([]byte, size)
		if _, err := io.ReadFull(r, msg); err != nil {
			return err
		}
		select {
		case c.received <- msg:
		case <-c.ctx.Done():
			return nil
		}
	}
}

func (c *tcpConn) Send(msg []byte, class satlink.Class, rank int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queues[class]
	c.queues[class] = slices.Insert(q, sort.Search(len(q), func(i int) bool { return q[i].rank > rank }), queued{msg, rank})
	c.wake.Broadcast()
	return context.Cause(c.ctx)
}

func (c *tcpConn) Receive(ctx context.Context) ([]byte, error) {
	select {
	case msg := <-c.received:
		return msg, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *tcpConn) Queued(class satlink.Class, rank int64) (bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for lane, queue := range c.queues[:class+1] {
		for _, q := range queue {
			if lane < int(class) || q.rank <= rank {
				bytes += len(q.msg)
			}
		}
	}
	return bytes
}

func (c *tcpConn) Rate() (bits float64) {
	_ = control(c.lanes[satlink.Bulk], func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			bits = 8 * float64(info.Delivery_rate)
		}
		return err
	})
	return bits
}

// Silence is zero, since TCP sends no heartbeats to judge by.
func (c *tcpConn) Silence() time.Duration { return 0 }

func (c *tcpConn) Vouched() time.Time { return time.Now() }

func (c *tcpConn) Promote([]byte, satlink.Class, int64) {}

func (c *tcpConn) Waits([]byte) bool { return false }

func (c *tcpConn) HoldBulk(time.Duration) {}

func (c *tcpConn) Paths() []satlink.PathState { return nil }

func (c *tcpConn) Expect(float64) {}

func (c *tcpConn) Peer() trust.Identity {
	id, _ := trust.Peer(c.lanes[0].ConnectionState())
	return id
}

func (c *tcpConn) Close() error {
	c.mu.Lock()
	c.end(satlink.ErrClosed)
	c.wake.Broadcast()
	c.mu.Unlock()
	for _, lane := range c.lanes {
		_ = lane.NetConn().Close()
	}
	return nil
}
