package mtls

import (
	"io"
	"net"
	"sync"
)

// buffer is what one system call reads or writes at most. Sockets borrow one only while
// it has bytes in it, so a few serve them all and stay in the CPU's cache.
type buffer [128 << 10]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func borrow() *buffer { return buffers.Get().(*buffer) }

func (b *buffer) giveBack() { buffers.Put(b) }

// mover makes a connection's system calls, one read and one write at a time.
type mover interface {
	io.Writer
	// fill waits for input, and reads up to most of it into a buffer that it borrows, which may be nil after an error.
	fill(most int) (*buffer, int, error)
}

type plainConn struct{ net.Conn }

func (c plainConn) fill(most int) (*buffer, int, error) {
	b := borrow()
	n, err := c.Read(b[:most])
	return b, n, err
}

// Socket is a TCP connection made cheap for TLS, which would otherwise make a system
// call for each record. An edge's CPU goes mostly on system calls and wake-ups. It has
// one reader at a time.
type Socket struct {
	net.Conn
	mover    mover
	readSize int

	in     *buffer
	unread []byte

	mu      sync.Mutex
	holding int
	out     *buffer
	held    int
}

// NewSocket wraps a connection.
func NewSocket(conn net.Conn) *Socket {
	return &Socket{Conn: conn, mover: quiet(conn), readSize: len(buffer{})}
}

// Sockets makes a Socket of each of a listener's connections.
func Sockets(l net.Listener) net.Listener { return sockets{l} }

type sockets struct{ net.Listener }

func (l sockets) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewSocket(conn), nil
}

// SmallSockets is Sockets for a server that must bound what has arrived and is unread.
// The kernel takes no more than holds for a connection, and the Socket no more than readSize besides.
func SmallSockets(l net.Listener, holds, readSize int) net.Listener {
	return smallSockets{l, holds, readSize}
}

type smallSockets struct {
	net.Listener
	holds, readSize int
}

func (l smallSockets) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if tcp, ok := conn.(interface{ SetReadBuffer(int) error }); ok {
		_ = tcp.SetReadBuffer(l.holds / 2) // Linux doubles it. If this fails, so does the first read.
	}
	s := NewSocket(conn)
	s.readSize = l.readSize
	return s, nil
}

func (s *Socket) Read(p []byte) (int, error) {
	if s.in == nil {
		b, n, err := s.mover.fill(s.readSize)
		if n == 0 {
			if b != nil {
				b.giveBack()
			}
			return 0, err
		}
		s.in, s.unread = b, b[:n]
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		s.in.giveBack()
		s.in, s.unread = nil, nil
	}
	return n, nil
}

func (s *Socket) Write(p []byte) (done int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holding == 0 {
		return s.mover.Write(p)
	}
	for done < len(p) && err == nil {
		if s.out == nil {
			s.out = borrow()
		}
		n := copy(s.out[s.held:], p[done:])
		if done, s.held = done+n, s.held+n; s.held == len(s.out) {
			err = s.flush()
		}
	}
	return done, err
}

func (s *Socket) flush() (err error) {
	if s.out != nil {
		_, err = s.mover.Write(s.out[:s.held])
		s.out.giveBack()
		s.out, s.held = nil, 0
	}
	return err
}

// together makes the writes of f as few as it can.
func (s *Socket) together(f func() (int, error)) (int, error) {
	s.mu.Lock()
	s.holding++
	s.mu.Unlock()
	n, err := f()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holding--
	if flushErr := s.flush(); err == nil && flushErr != nil {
		return 0, flushErr
	}
	return n, err
}
