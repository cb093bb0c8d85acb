package mqtt

import (
	"cmp"
	"context"
	"net"
	"syscall"
)

// segmentSize is Ethernet's. A client's kernel sizes its send buffer by that. With the 64 kB of a client on the edge's own machine,
// a ping would lie behind 4 MB of a backlog, and a client that gave up on it would send all that again.
const segmentSize = 1460

// Listen returns a listener for Serve.
func Listen(network, addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var refused error
		err := socket.Control(func(fd uintptr) {
			refused = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentSize)
		})
		return cmp.Or(err, refused)
	}}
	config.SetMultipathTCP(false) // Those sockets refuse the option.
	return config.Listen(context.Background(), network, addr)
}
