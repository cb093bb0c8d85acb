package hangup

import (
	"context"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/socket"
)

// Watch returns the listener that a server must serve for Came to know anything.
func Watch(server *http.Server, l net.Listener) net.Listener {
	server.ConnContext = remember
	return listener{l}
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	tcp, ok := accepted.(*net.TCPConn)
	if !ok {
		return accepted, err
	}
	raw, err := tcp.SyscallConn()
	return &conn{TCPConn: tcp, raw: raw}, err
}

type conn struct {
	*net.TCPConn
	raw syscall.RawConn

	mu sync.Mutex
	// isWaiting says that the server has come back for more, and has taken nothing since.
	isWaiting bool
}

func (c *conn) Read(p []byte) (int, error) {
	// If the wait fails, the read fails in the same way.
	_ = c.raw.Read(func(fd uintptr) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.isWaiting = !socket.HasInput(fd)
		return !c.isWaiting
	})
	return c.TCPConn.Read(p)
}

// isDrained reports whether the server has dealt with all that has come.
func (c *conn) isDrained() (isDrained bool) {
	_ = c.raw.Control(func(fd uintptr) { // It fails only once the socket is closed.
		c.mu.Lock()
		defer c.mu.Unlock()
		isDrained = c.isWaiting && !socket.HasInput(fd)
	})
	return isDrained
}

type connKey struct{}

func remember(ctx context.Context, c net.Conn) context.Context {
	if secured, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = secured.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}

// Came reports whether word that the sender has given up has reached this machine.
func Came(r *http.Request) bool {
	ctx := r.Context()
	c, isWatched := ctx.Value(connKey{}).(*conn)
	switch {
	case !isWatched:
	case r.ProtoMajor == 1:
		return socket.HasEnded(c.TCPConn)
	default: // HTTP/2 gives up one request by a frame, and the server acts on each before it reads the next.
		for !c.isDrained() && chans.Sleep(ctx, time.Millisecond) {
		}
	}
	return ctx.Err() != nil
}
