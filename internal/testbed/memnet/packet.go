package memnet

import (
	"bytes"
	"net"
	"slices"
	"sort"
	"time"
)

// maxPackets is how many packets may be unread or on their way to one host.
const maxPackets = 1 << 14

// packetConn is a host's datagram socket. The world's mutex guards it.
type packetConn struct {
	host     *Host
	inbox    []segment // By arrival.
	closed   bool
	readBy   time.Time
	readable signal
}

// ListenPacket opens the host's datagram socket, in place of any earlier one.
func (h *Host) ListenPacket() net.PacketConn {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	h.packets = &packetConn{host: h}
	return h.packets
}

func (c *packetConn) ReadFrom(p []byte) (int, net.Addr, error) {
	w := c.host.world
	w.mu.Lock()
	defer w.mu.Unlock()
	for !c.closed && !c.host.down {
		var at time.Time
		if len(c.inbox) > 0 && !c.host.paused {
			first := c.inbox[0]
			if at = first.at; !at.After(time.Now()) {
				c.inbox = c.inbox[1:]
				return copy(p, first.data), Addr(first.from), nil
			}
		}
		if err := w.await(&c.readable, at, c.readBy); err != nil {
			return 0, nil, err
		}
	}
	return 0, nil, net.ErrClosed
}

func (c *packetConn) WriteTo(p []byte, to net.Addr) (int, error) {
	w := c.host.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.closed || c.host.down {
		return 0, net.ErrClosed
	}
	way := w.path(c.host.addr, to.String())
	if !way.cut.IsZero() || c.host.paused {
		return len(p), nil
	}
	at, lost := w.transit(way, len(p), true)
	at = at.Add(w.slow[c.host.addr].wait() + w.slow[to.String()].wait())
	if peer := w.hosts[to.String()]; !lost && peer != nil && peer.packets != nil && len(peer.packets.inbox) < maxPackets {
		dst := peer.packets
		i := sort.Search(len(dst.inbox), func(i int) bool { return dst.inbox[i].at.After(at) })
		dst.inbox = slices.Insert(dst.inbox, i, segment{data: bytes.Clone(p), at: at, from: c.host.addr})
		if i == 0 {
			dst.readable.fire()
		}
	}
	return len(p), nil
}

func (c *packetConn) Close() error { return c.change(func() { c.closed = true }) }

func (c *packetConn) LocalAddr() net.Addr               { return Addr(c.host.addr) }
func (c *packetConn) SetDeadline(t time.Time) error     { return c.SetReadDeadline(t) }
func (c *packetConn) SetWriteDeadline(time.Time) error  { return nil }
func (c *packetConn) SetReadDeadline(t time.Time) error { return c.change(func() { c.readBy = t }) }

func (c *packetConn) change(f func()) error {
	c.host.world.mu.Lock()
	defer c.host.world.mu.Unlock()
	f()
	c.readable.fire()
	return nil
}
