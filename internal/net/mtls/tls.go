package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
)

const (
	handshakeLimit = 5 * time.Second
	maxHandshakes  = 256

	// In TLS 1.3 a client finishes before the server has judged its certificate, so
	// the server answers with one byte.
	refused, welcome, revoked = 0, 1, 2
)

// TLS is the Network of real machines. The service is chosen by ALPN.
type TLS struct {
	*Services
	creds   *trust.Credentials
	socket  net.Listener
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// NewTLS listens on a TCP address.
func NewTLS(listenAddr string, creds *trust.Credentials) (*TLS, error) {
	socket, err := net.Listen("tcp", listenAddr)
	if err != nil {
		return nil, fmt.Errorf("listen for other machines: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := &TLS{Services: NewServices(creds.Identity(), socket.Addr()), creds: creds, socket: socket, cancel: cancel}
	t.running.Go(func() { t.accept(ctx) })
	return t, nil
}

// Addr returns the address that the port is bound to.
func (t *TLS) Addr() net.Addr { return t.socket.Addr() }

// Close closes the port and every listener. Connections belong to their users.
func (t *TLS) Close() error {
	t.cancel()
	err := t.socket.Close()
	t.Services.Close()
	t.running.Wait()
	return err
}

func (t *TLS) accept(ctx context.Context) {
	slots := make(chan struct{}, maxHandshakes)
	for {
		raw, err := t.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // Out of file descriptors, most likely.
			time.Sleep(100 * time.Millisecond)
			continue
		}
		select {
		case slots <- struct{}{}:
			t.running.Go(func() {
				if err := t.greet(ctx, raw); err != nil {
					raw.Close()
				}
				<-slots
			})
		default:
			raw.Close()
		}
	}
}

func (t *TLS) greet(ctx context.Context, raw net.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	conn, err := handshake(ctx, tls.Server(NewSocket(raw), &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			config := t.creds.ServerConfig()
			config.NextProtos, config.SessionTicketsDisabled = hello.SupportedProtos, true
			config.VerifyConnection = butForRevocation(config.VerifyConnection)
			return config, nil
		},
	}))
	if err != nil {
		return err
	}
	if refusal := t.creds.Revoked(conn.peer); refusal != nil {
		_, err := conn.Write([]byte{revoked})
		return errors.Join(refusal, err)
	}
	deliver := t.Route(conn.ConnectionState().NegotiatedProtocol, conn.peer)
	if deliver == nil {
		_, err := conn.Write([]byte{refused})
		return errors.Join(ErrRefused, err)
	}
	if _, err := conn.Write([]byte{welcome}); err != nil {
		return err
	}
	deliver(conn)
	return nil
}

// butForRevocation lets a revoked machine finish its handshake, so that it can be told.
func butForRevocation(verify func(tls.ConnectionState) error) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		err := verify(state)
		if _, isRevoked := errors.AsType[trust.RevokedError](err); isRevoked {
			return nil
		}
		return err
	}
}

// Dial implements Network.
func (t *TLS) Dial(ctx context.Context, addr, service string, also ...Filter) (net.Conn, error) {
	return DialTLS(ctx, t.creds, addr, service, also...)
}

// DialTLS is Dial for a program that has no port of its own.
func DialTLS(ctx context.Context, creds *trust.Credentials, addr, service string, also ...Filter) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	conn, err := introduce(ctx, creds, raw, service, also)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return nil, fmt.Errorf("connect to %s at %s: %w", service, addr, err)
	}
	return conn, nil
}

func introduce(ctx context.Context, creds *trust.Credentials, raw net.Conn, service string, also []Filter) (*tlsConn, error) {
	config := creds.ClientConfig()
	config.NextProtos = []string{service}
	conn, err := handshake(ctx, tls.Client(NewSocket(raw), config))
	if err != nil {
		return nil, err
	}
	if !Admits(creds.Identity(), conn.peer, also) {
		return nil, fmt.Errorf("%w: the machine there is %s", ErrRefused, conn.peer)
	}
	var answer [1]byte
	if _, err := io.ReadFull(conn, answer[:]); err != nil {
		return nil, err
	}
	if own := creds.Identity(); answer[0] == revoked && Admits(own, conn.peer, nil) {
		creds.Disown()
		return nil, trust.RevokedError{Holder: own}
	}
	if answer[0] != welcome {
		return nil, ErrRefused
	}
	return conn, nil
}

func handshake(ctx context.Context, conn *tls.Conn) (*tlsConn, error) {
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	peer, err := trust.Peer(conn.ConnectionState())
	return &tlsConn{conn, peer}, err
}

type tlsConn struct {
	*tls.Conn
	peer trust.Identity
}

func (c *tlsConn) Write(p []byte) (int, error) {
	return c.NetConn().(*Socket).together(func() (int, error) { return c.Conn.Write(p) })
}

func (c *tlsConn) Peer() trust.Identity { return c.peer }

// Close skips TLS's goodbye, which can wait 5 s for a paused peer. Frames carry
// their length, so a cut is noticed without it.
func (c *tlsConn) Close() error { return c.NetConn().Close() }
