// Package mtls connects machines. Each has one mutual-TLS port, shared by named
// services that exchange length-prefixed frames.
//
// Both ends of a connection are authenticated before a caller sees it. A machine
// talks only to its colleagues (an edge to its own farm's edges, headquarters to
// headquarters) unless the caller names others.
package mtls

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/windsnap/windsnap/internal/net/trust"
)

// Network is one machine's view of the network. A service's name includes its
// protocol version, as in "ledger/1".
type Network interface {
	// Listen serves one service until the listener is closed. It admits colleagues,
	// and peers that pass a filter. Listening twice to one service is a bug, and panics.
	Listen(service string, also ...Filter) net.Listener
	// Dial connects to a service of a colleague, or of a peer that passes a filter.
	Dial(ctx context.Context, addr, service string, also ...Filter) (net.Conn, error)
}

// Filter reports whether a peer is welcome.
type Filter func(peer trust.Identity) bool

// ErrRefused means that the machine answered, but doesn't offer the service to this one.
var ErrRefused = errors.New("service refused")

// Admits reports whether self talks to peer.
func Admits(self, peer trust.Identity, also []Filter) bool {
	return self.Role == peer.Role && self.Farm == peer.Farm ||
		slices.ContainsFunc(also, func(f Filter) bool { return f(peer) })
}

// Conn is what a Network's connections implement.
type Conn interface {
	net.Conn
	Peer() trust.Identity
}

// Peer returns who is at the other end of a Network's connection.
func Peer(conn net.Conn) trust.Identity { return conn.(Conn).Peer() }
