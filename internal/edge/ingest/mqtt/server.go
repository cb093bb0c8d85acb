// Package mqtt takes samples over MQTT 3.1.1 and 5, as JSON or Sparkplug B. It is the
// end of the line, not a broker: it relays nothing between clients, and keeps no session
// past its connection. A PUBACK or PUBREC means that two disks have every sample not refused.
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
	mtls.Serve(ctx, netutil.LimitListener(mtls.SmallSockets(l, socketHolds, readSize), maxConnections), func(raw net.Conn) {
		conn := tls.Server(raw, config)
		s := &session{inputs: inputs, conn: conn, codec: codec{reader: bufio.NewReaderSize(conn, 32<<10)}}
		accepted, err := s.connect()
		if err == nil {
			err = newConnection(s).serve(ctx, connected, accepted)
		}
		if errors.Is(err, errMalformed) {
			inputs.Refused(protocol, s.who.Name, field.Malformed, 1, errMalformed.Error())
		}
	})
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
