package memnet

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Host is one run of one machine. It implements wire.Network.
type Host struct {
	*mtls.Services
	world   *World
	addr    string
	id      trust.Identity
	conns   map[*conn]bool
	packets *packetConn
	down    bool
	paused  bool
}

// Host starts a machine at an address, in place of any earlier one there.
// Cuts and conditions belong to the address, and stay.
func (w *World) Host(addr string, id trust.Identity) *Host {
	w.mu.Lock()
	defer w.mu.Unlock()
	if old := w.hosts[addr]; old != nil {
		old.stop(false)
	}
	h := &Host{Services: mtls.NewServices(id, Addr(addr)), world: w, addr: addr, id: id, conns: map[*conn]bool{}}
	w.hosts[addr] = h
	return h
}

// Close ends the host as if its process were killed: peers see their connections close.
func (h *Host) Close() {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	h.stop(true)
}

// PowerOff ends the host without a word to its peers. Call it before taking a
// crash copy of the machine's disk, so that nothing later than the copy gets out.
func (h *Host) PowerOff() {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	h.stop(false)
}

// Pause holds all that the host would send or receive, as if its process were
// frozen, until it is called with false. The host's timers go on.
func (h *Host) Pause(paused bool) {
	h.world.mu.Lock()
	defer h.world.mu.Unlock()
	h.paused = paused
	h.world.changed.fire()
}

func (h *Host) stop(tell bool) {
	h.down = true
	h.Services.Close()
	for c := range h.conns {
		c.shut(tell)
	}
	h.world.changed.fire()
}

// Dial implements wire.Network. It waits while there is no way through, for 5 s at most.
func (h *Host) Dial(ctx context.Context, addr, service string, also ...mtls.Filter) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	for {
		near, far, err := h.connect(addr)
		wait := time.Second // As TCP repeats a SYN.
		if err == nil && near != nil {
			wait = near.roundTrip
		}
		if err == nil {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if err == nil && near == nil {
			continue
		}
		if err == nil {
			deliver := far.host.Route(service, h.id)
			if deliver != nil && mtls.Admits(h.id, far.host.id, also) {
				deliver(far)
				return near, nil
			}
			err = mtls.ErrRefused
		}
		if near != nil {
			near.Close()
			far.Close()
		}
		return nil, fmt.Errorf("connect to %s at %s: %w", service, addr, err)
	}
}

// connect makes both ends of a connection, or neither if there is no way through.
func (h *Host) connect(addr string) (near, far *conn, err error) {
	w := h.world
	w.mu.Lock()
	defer w.mu.Unlock()
	peer, out, back := w.hosts[addr], w.path(h.addr, addr), w.path(addr, h.addr)
	switch {
	case h.down:
		return nil, nil, net.ErrClosed
	case !out.cut.IsZero() || !back.cut.IsZero() || h.paused || peer != nil && peer.paused:
		return nil, nil, nil
	case peer == nil || peer.down:
		return nil, nil, syscall.ECONNREFUSED
	}
	there, _ := w.transit(out, 0, false)
	again, _ := w.transit(back, 0, false)
	near = &conn{host: h, out: out, roundTrip: time.Until(there) + time.Until(again)}
	far = &conn{host: peer, out: back, other: near}
	near.other = far
	h.conns[near], peer.conns[far] = true, true
	return near, far, nil
}
