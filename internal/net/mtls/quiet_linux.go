//go:build !race

package mtls

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// quietConn reads and writes without telling Go's scheduler. The socket never blocks,
// so the scheduler has no need to know; but an ordinary system call in an idle process
// wakes the runtime's monitor thread, which took a fifth of an edge's CPU.
type quietConn struct {
	raw syscall.RawConn
	// The state of the one read and the one write under way, and their tries, made once.
	in, out           transfer
	tryRead, tryWrite func(fd uintptr) bool
	borrowed          *buffer
	most              int // Of that, for the read.
}

type transfer struct {
	p     []byte
	n     int
	errno syscall.Errno
}

func quiet(conn net.Conn) mover {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return plainConn{conn}
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return plainConn{conn}
	}
	c := &quietConn{raw: raw}
	c.tryWrite = func(fd uintptr) bool { return c.out.try(syscall.SYS_WRITE, fd) }
	c.tryRead = func(fd uintptr) bool {
		b := borrow()
		if c.in.p = b[:c.most]; !c.in.try(syscall.SYS_READ, fd) {
			b.giveBack()
			return false
		}
		c.borrowed = b
		return true
	}
	return c
}

// try reports false if the socket isn't ready.
func (t *transfer) try(call, fd uintptr) bool {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		var n uintptr
		n, _, t.errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&t.p[0])), uintptr(len(t.p)))
		t.n = int(n)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) result(name string, err error) (int, error) {
	if t.p = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.errno)}
	}
	if err != nil {
		return 0, err
	}
	return t.n, nil
}

func (c *quietConn) fill(most int) (*buffer, int, error) {
	c.most = most
	n, err := c.in.result("read", c.raw.Read(c.tryRead))
	b := c.borrowed
	if c.borrowed = nil; n == 0 && err == nil {
		err = io.EOF
	}
	return b, n, err
}

func (c *quietConn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		c.out.p = p[written:]
		n, err = c.out.result("write", c.raw.Write(c.tryWrite))
	}
	return written, err
}
