package mtls

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// Services is a machine's table of listeners, for implementations of Network.
type Services struct {
	self trust.Identity
	addr net.Addr

	mu        sync.Mutex
	listeners map[string]*listener
}

// NewServices returns an empty table.
func NewServices(self trust.Identity, addr net.Addr) *Services {
	return &Services{self: self, addr: addr, listeners: map[string]*listener{}}
}

// Listen implements Network.
func (s *Services) Listen(service string, also ...Filter) net.Listener {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l := s.listeners[service]; l != nil && l.ctx.Err() == nil {
		panic("wire: two listeners for " + service)
	}
	l := &listener{addr: s.addr, also: also, conns: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	s.listeners[service] = l
	return l
}

// Route returns a function that hands a connection to the service, or nil if the
// service is closed to the peer. The function closes a connection that nobody accepts.
func (s *Services) Route(service string, peer trust.Identity) func(Conn) {
	s.mu.Lock()
	l := s.listeners[service]
	s.mu.Unlock()
	if l == nil || l.ctx.Err() != nil || !Admits(s.self, peer, l.also) {
		return nil
	}
	return func(conn Conn) {
		select {
		case l.conns <- conn:
		case <-l.ctx.Done():
			conn.Close()
		}
	}
}

// Close closes every listener.
func (s *Services) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.listeners {
		l.cancel()
	}
}

type listener struct {
	addr   net.Addr
	also   []Filter
	conns  chan net.Conn
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.cancel(); return nil }
func (l *listener) Addr() net.Addr { return l.addr }

// Serve runs handle for each connection, in its own goroutine, until ctx ends.
// Then it closes the listener and the connections, and waits for the handlers.
func Serve(ctx context.Context, l net.Listener, handle func(net.Conn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		handlers.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			handle(conn)
		})
	}
}

// Impatient wraps a connection so that a Read or Write fails once it has made no
// progress for the limit. A large frame on a slow network may take longer.
func Impatient(conn net.Conn, limit time.Duration) Conn {
	return impatient{conn.(Conn), limit}
}

type impatient struct {
	Conn
	limit time.Duration
}

func (c impatient) Read(p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.limit)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (done int, err error) {
	const step = 256 << 10
	for done < len(p) && err == nil {
		if err = c.SetWriteDeadline(time.Now().Add(c.limit)); err == nil {
			var n int
			n, err = c.Conn.Write(p[done:min(len(p), done+step)])
			done += n
		}
	}
	return done, err
}
