package model

import (
	"context"
	"net"
)

// Fellows answer for a machine while it catches up.
type Fellows interface {
	// StandIn returns a connection to a machine that is ready, or nil if there is none, or this one has caught up.
	StandIn(ctx context.Context) net.Conn
	// PassedOn accepts the other ends of such connections.
	PassedOn() net.Listener
}
