package satlink

import (
	"net"
	"time"
)

// socketBuffer is asked of the kernel, which may grant less. Less only costs speed on fast networks.
const socketBuffer = 4 << 20

// datagram is one that has arrived.
type datagram struct {
	header
	data []byte // Header included.
	from net.Addr
	at   time.Time
}

// readSocket passes on each datagram, whose data is then reused, and each error, until
// stop is closed. The socket must be closed after stop.
func readSocket(socket net.PacketConn, stop <-chan struct{}, handle func(datagram), failed func(error)) {
	buf := make([]byte, maxDatagram)
	for {
		n, from, err := socket.ReadFrom(buf)
		if err != nil {
			failed(err)
			select {
			case <-stop:
				return
			case <-time.After(time.Millisecond): // Errors here pass: they report on earlier datagrams.
				continue
			}
		}
		if h, ok := parseHeader(buf[:n]); ok {
			handle(datagram{h, buf[:n], from, time.Now()})
		}
	}
}

// write treats a failure to send as a loss, which the protocol repairs or times out on.
func write(socket net.PacketConn, to net.Addr, datagrams ...[]byte) {
	for _, d := range datagrams {
		_, _ = socket.WriteTo(d, to)
	}
}

// connectedSocket is a PacketConn that the kernel keeps to one peer.
type connectedSocket struct{ *net.UDPConn }

func (s connectedSocket) WriteTo(b []byte, _ net.Addr) (int, error) { return s.Write(b) }

// offer puts v in c if there is room.
func offer[T any](c chan<- T, v T) bool {
	select {
	case c <- v:
		return true
	default:
		return false
	}
}
