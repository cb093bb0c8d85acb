//go:build !race

package wire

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
	net.Conn
	raw syscall.RawConn
}

func quiet(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return quietConn{conn, raw}
		}
	}
	return conn
}

// transfer does one read or write, waiting until the socket is ready for it.
func transfer(wait func(func(uintptr) bool) error, call uintptr, name string, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := wait(func(fd uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			n, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, errno)}
	}
	if err != nil {
		return 0, err
	}
	return int(n), nil
}

func (c quietConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := transfer(c.raw.Read, syscall.SYS_READ, "read", p)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c quietConn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = transfer(c.raw.Write, syscall.SYS_WRITE, "write", p[written:])
	}
	return written, err
}
