package wire

import (
	"bufio"
	"net"
	"sync"
)

const (
	readBuffer = 64 << 10
	// heldAtMost bounds what one system call writes, and the buffer that gathers it.
	heldAtMost = 256 << 10
)

// Socket is a TCP connection made cheap for TLS, which would otherwise make a system
// call for each record. An edge's CPU goes mostly on system calls and wake-ups.
type Socket struct {
	net.Conn
	in *bufio.Reader

	mu      sync.Mutex
	holding int
	held    []byte
}

// NewSocket wraps a connection.
func NewSocket(conn net.Conn) *Socket {
	conn = quiet(conn)
	return &Socket{Conn: conn, in: bufio.NewReaderSize(conn, readBuffer)}
}

func (s *Socket) Read(p []byte) (int, error) { return s.in.Read(p) }

func (s *Socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holding == 0 {
		return s.Conn.Write(p)
	}
	if s.held = append(s.held, p...); len(s.held) < heldAtMost {
		return len(p), nil
	}
	return len(p), s.flush()
}

func (s *Socket) flush() (err error) {
	if len(s.held) > 0 {
		_, err = s.Conn.Write(s.held)
		s.held = s.held[:0]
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
