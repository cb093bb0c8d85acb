package satlink

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// maxConns bounds a listener's connections, those not yet accepted included. A farm has up to three.
const maxConns = 3072

// Listen accepts edges on a UDP host:port.
func Listen(addr string, creds *trust.Credentials) (Listener, error) {
	socket, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	udp := socket.(*net.UDPConn)
	_ = udp.SetReadBuffer(socketBuffer)
	return ListenOver(newAnsweringSocket(udp), creds), nil
}

// ListenOver is Listen over a socket of the caller's, which it takes over and closes.
func ListenOver(socket net.PacketConn, creds *trust.Credentials) Listener {
	l := &listener{
		socket: socket, stop: make(chan struct{}), conns: map[uint32]*conn{},
		strangers: make(chan datagram, 4096), ready: make(chan *conn, maxConns),
	}
	l.workers.Go(func() { readSocket(socket, l.stop, l.route, func(error) {}) })
	l.workers.Go((&greeter{listener: l, creds: creds, visitors: map[uint32]*visitor{}}).run)
	return l
}

type listener struct {
	socket    net.PacketConn
	stop      chan struct{}
	workers   sync.WaitGroup
	strangers chan datagram // For the greeter, so that handshakes never hold up data.
	ready     chan *conn

	mu     sync.Mutex
	conns  map[uint32]*conn // By the id of each of their paths.
	count  int
	closed bool
}

func (l *listener) Addr() net.Addr { return l.socket.LocalAddr() }

func (l *listener) Accept(ctx context.Context) (Conn, error) {
	select {
	case c := <-l.ready:
		return c, nil
	case <-l.stop:
		return nil, ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *listener) Close() error {
	l.mu.Lock()
	conns, again := l.conns, l.closed
	l.conns, l.closed = nil, true
	l.mu.Unlock()
	if again {
		return nil
	}
	for _, c := range conns {
		_ = c.Close()
	}
	close(l.stop)
	err := l.socket.Close()
	l.workers.Wait()
	return err
}

func (l *listener) route(in datagram) {
	if !l.deliver(in) {
		in.data = bytes.Clone(in.data)
		offer(l.strangers, in)
	}
}

// deliver reports whether the datagram names a connection.
func (l *listener) deliver(in datagram) bool {
	l.mu.Lock()
	c := l.conns[in.id]
	l.mu.Unlock()
	if c != nil && in.kind == kindData {
		c.handle(in)
	}
	return c != nil
}

// admit starts a connection. With no room for it, the farm hears nothing and dials again.
func (l *listener) admit(s *session, peer trust.Identity, from net.Addr) {
	outlets := make([]outlet, len(s.paths))
	for i := range outlets {
		outlets[i] = &wayBack{socket: l.socket}
	}
	outlets[0].follow(from)
	c := newConn(s, peer, outlets)

	l.mu.Lock()
	defer l.mu.Unlock()
	taken := slices.ContainsFunc(s.paths, func(p *path) bool { return l.conns[p.id] != nil })
	if l.closed || taken || l.count >= maxConns || !offer(l.ready, c) {
		return
	}
	l.count++
	for _, p := range s.paths {
		l.conns[p.id] = c
	}
	l.workers.Go(func() {
		c.run(nil, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.count--
			for _, p := range s.paths {
				delete(l.conns, p.id)
			}
		})
	})
}

// wayBack is headquarters' end of a path. It sends nothing until the farm has been heard on it.
type wayBack struct {
	socket net.PacketConn
	addr   atomic.Pointer[net.Addr]
}

func (w *wayBack) follow(addr net.Addr) { w.addr.Store(&addr) }

func (w *wayBack) write(datagrams ...[]byte) {
	if addr := w.addr.Load(); addr != nil {
		write(w.socket, *addr, datagrams...)
	}
}
