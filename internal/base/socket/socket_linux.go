package socket

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasEnded reports whether the other end has closed a connection, also behind bytes that are unread.
// It is false for one that is no socket.
func HasEnded(conn net.Conn) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	hasEnded := true
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { hasEnded = has(fd, unix.POLLRDHUP) }) // It fails only once the socket is closed.
	}
	return hasEnded
}

// HasInput reports whether a read would not wait.
func HasInput(fd uintptr) bool { return has(fd, unix.POLLIN) }

// has reports whether a socket has an event, or has failed.
func has(fd uintptr, event int16) bool {
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return ready != 0
		}
	}
}
