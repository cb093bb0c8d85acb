package mqtt

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/mtls"
)

const (
	protocol       = "mqtt"
	patience       = 10 * time.Second
	maxConnections = 1024
)

// Serve answers on a listener until ctx ends.
func Serve(ctx context.Context, l net.Listener, config *tls.Config, inputs *field.Inputs) {
	connected := &clients{paces: ingest.NewPaces(), byID: map[clientID]*connection{}}
	defer inputs.Watch(ctx)()
	all := newNodes(ctx, inputs)
	defer all.stop()
	l = tls.NewListener(netutil.LimitListener(mtls.SmallSockets(l, socketHolds, readSize), maxConnections), config)
	mtls.Serve(ctx, politeListener{l}, func(accepted net.Conn) {
		conn := accepted.(politeConn)
		s := &session{inputs: inputs, conn: conn, codec: codec{reader: bufio.NewReaderSize(conn, 32<<10)}}
		s.sparkplug.all = all
		opened := inputs.Gate.Holds().Opening()
		connack, err := s.connect()
		if opened(); err == nil {
			err = newConnection(s).serve(ctx, connected, connack)
		}
		if errors.Is(err, errMalformed) {
			inputs.Refused(protocol, s.who.Name, field.Malformed, 1, errMalformed.Error())
		}
	})
}

// politeConn ends with TLS's close_notify. Without that, Mosquitto's client takes the end for a fatal error, and never connects again.
type politeConn struct{ *tls.Conn }

// Close doesn't wait long for a client that has stopped reading.
func (c politeConn) Close() error {
	defer time.AfterFunc(lastWords, func() { c.NetConn().Close() }).Stop()
	_ = c.CloseWrite() // Unlike Close, it waits for a write that is under way. The connection ends either way.
	return c.NetConn().Close()
}

type politeListener struct{ net.Listener }

func (l politeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return politeConn{conn.(*tls.Conn)}, nil
}

// clientID is a client's id among those of its gateway. One gateway can't end another's connection.
type clientID struct{ gateway, id string }

// clients holds the one connection that each client id may have.
type clients struct {
	paces *ingest.Paces

	mu   sync.Mutex
	byID map[clientID]*connection
}

// enter ends the id's earlier connection, and returns once the farm has been given all that came on it.
func (cs *clients) enter(id clientID, c *connection) {
	cs.mu.Lock()
	earlier := cs.byID[id]
	cs.byID[id] = c
	cs.mu.Unlock()
	if earlier != nil {
		earlier.takeOver()
	}
}

func (cs *clients) leave(id clientID, c *connection) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byID[id] == c {
		delete(cs.byID, id)
	}
}
