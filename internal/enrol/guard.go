package enrol

import (
	"context"
	"net"

	"github.com/windsnap/windsnap/internal/transport"
	"github.com/windsnap/windsnap/internal/trust"
	"github.com/windsnap/windsnap/internal/wire"
)

// Guard ends live connections to a peer that is revoked. It asks at every read and write,
// so there is no list of connections, and no moment between handshake and listing.
type Guard struct{ Creds *trust.Credentials }

type peerConn interface {
	Peer() trust.Identity
	Close() error
}

func (g Guard) check(conn peerConn) error {
	err := g.Creds.Revoked(conn.Peer())
	if err != nil {
		conn.Close()
	}
	return err
}

// Network guards the connections between fellow machines.
func (g Guard) Network(n wire.Network) wire.Network { return network{n, g} }

type network struct {
	inner wire.Network
	guard Guard
}

func (n network) Listen(service string, also ...wire.Filter) net.Listener {
	return streamListener{n.inner.Listen(service, also...), n.guard}
}

func (n network) Dial(ctx context.Context, addr, service string, also ...wire.Filter) (net.Conn, error) {
	return n.guard.stream(n.inner.Dial(ctx, addr, service, also...))
}

type streamListener struct {
	net.Listener
	guard Guard
}

func (l streamListener) Accept() (net.Conn, error) { return l.guard.stream(l.Listener.Accept()) }

func (g Guard) stream(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &stream{conn.(wire.Conn), g}, nil
}

type stream struct {
	wire.Conn
	guard Guard
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if err := s.guard.check(s.Conn); err != nil {
		return 0, err
	}
	return n, err
}

func (s *stream) Write(p []byte) (int, error) {
	if err := s.guard.check(s.Conn); err != nil {
		return 0, err
	}
	return s.Conn.Write(p)
}

// Listener guards headquarters' end of the link.
func (g Guard) Listener(l transport.Listener) transport.Listener { return linkListener{l, g} }

type linkListener struct {
	transport.Listener
	guard Guard
}

func (l linkListener) Accept(ctx context.Context) (transport.Conn, error) {
	return l.guard.Link(l.Listener.Accept(ctx))
}

// Link guards the result of dialling or accepting a connection across the link.
func (g Guard) Link(conn transport.Conn, err error) (transport.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &link{conn, g}, nil
}

type link struct {
	transport.Conn
	guard Guard
}

func (l *link) Receive(ctx context.Context) ([]byte, error) {
	message, err := l.Conn.Receive(ctx)
	if err := l.guard.check(l.Conn); err != nil {
		return nil, err
	}
	return message, err
}

func (l *link) Send(message []byte, class transport.Class, rank int64) error {
	// Closing waits for the sender, and Send may not. The next Receive does that.
	if err := l.guard.Creds.Revoked(l.Peer()); err != nil {
		return err
	}
	return l.Conn.Send(message, class, rank)
}
