package doctor

import (
	"net"

	"golang.org/x/sys/unix"
)

// isFree reports whether a service could listen at an address. It binds, and doesn't listen: with SO_REUSEADDR,
// that fails only beside a listener, and doesn't stop a service that starts at the same moment.
func isFree(address string) bool {
	at, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return false
	}
	ip := at.AddrPort().Addr().Unmap()
	family, name := unix.AF_INET, unix.Sockaddr(&unix.SockaddrInet4{Port: at.Port})
	switch {
	case ip.Is4():
		name = &unix.SockaddrInet4{Port: at.Port, Addr: ip.As4()}
	case ip.Is6():
		family, name = unix.AF_INET6, &unix.SockaddrInet6{Port: at.Port, Addr: ip.As16()}
	}
	socket, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil && unix.Bind(socket, name) == nil
}
