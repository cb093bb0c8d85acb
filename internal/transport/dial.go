package transport

import (
	"context"
	"errors"
	"net"

	"github.com/windsnap/windsnap/internal/trust"
)

// Dial connects to a headquarters machine at a UDP host:port. It gives up after 3 s.
func Dial(ctx context.Context, addr string, creds *trust.Credentials, opts Options) (Conn, error) {
	return nil, errors.ErrUnsupported
}

// DialOver is Dial over a socket of the caller's, which it takes over and closes.
func DialOver(ctx context.Context, socket net.PacketConn, addr net.Addr, creds *trust.Credentials, opts Options) (Conn, error) {
	return nil, errors.ErrUnsupported
}

// Listen accepts edges on a UDP host:port.
func Listen(addr string, creds *trust.Credentials) (Listener, error) {
	return nil, errors.ErrUnsupported
}

// ListenOver is Listen over a socket of the caller's, which it takes over and closes.
func ListenOver(socket net.PacketConn, creds *trust.Credentials) Listener {
	return nil
}
