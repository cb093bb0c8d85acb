package enrol

import (
	"context"
	"net"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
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
func (g Guard) Network(n mtls.Network) mtls.Network { return network{n, g} }

type network struct {
	inner mtls.Network
	guard Guard
}

func (n network) Listen(service string, also ...mtls.Filter) net.Listener {
	return streamListener{n.inner.Listen(service, also...), n.guard}
}

func (n network) Dial(ctx context.Context, addr, service string, also ...mtls.Filter) (net.Conn, error) {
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
	return &stream{conn.(mtls.Conn), g}, nil
}

type stream struct {
	mtls.Conn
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
func (g Guard) Listener(l satlink.Listener) satlink.Listener { return linkListener{l, g} }

type linkListener struct {
	satlink.Listener
	guard Guard
}

func (l linkListener) Accept(ctx context.Context) (satlink.Conn, error) {
	return l.guard.Link(l.Listener.Accept(ctx))
}

// Link guards the result of dialling or accepting a connection across the link.
func (g Guard) Link(conn satlink.Conn, err error) (satlink.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &link{conn, g}, nil
}

type link struct {
	satlink.Conn
	guard Guard
}

func (l *link) Receive(ctx context.Context) ([]byte, error) {
	message, err := l.Conn.Receive(ctx)
	if err := l.guard.check(l.Conn); err != nil {
		return nil, err
	}
	return message, err
}

func (l *link) Send(message []byte, class satlink.Class, rank int64) error {
	// Closing waits for the sender, and Send may not. The next Receive does that.
	if err := l.guard.Creds.Revoked(l.Peer()); err != nil {
		return err
	}
	return l.Conn.Send(message, class, rank)
}
