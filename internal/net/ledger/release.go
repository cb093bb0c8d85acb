package ledger

import (
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/net/mtls"
)

// A protocol numbers both the service and the log's format. The two differ in nothing else. A release that would
// apply commands in another way has a number of its own, so that earlier ones neither hear its members
// nor open their logs. A group that is upgraded one member at a time is then only partitioned for a while.
const (
	firstProtocol = 1
	ownProtocol   = 5
)

func (c *Config) protocol() uint32 {
	if c.Mixed {
		return firstProtocol
	}
	return ownProtocol
}

func service(protocol uint32) string { return fmt.Sprint("ledger/", protocol) }

// turnAway notes a call from a member of an earlier release, which calls again until it is upgraded.
func (g *Group) turnAway(conn net.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.earlier[mtls.Peer(conn).Name] = time.Now()
}

func (g *Group) releaseProblem() string {
	// A caller takes up to silence to notice that it was turned away.
	maps.DeleteFunc(g.earlier, func(name string, at time.Time) bool { return time.Since(at) > 2*silence || g.contacts[name].recent() })
	if len(g.earlier) == 0 {
		return ""
	}
	return "upgrade " + strings.Join(slices.Sorted(maps.Keys(g.earlier)), ", ") + " now: an earlier release and this one don't work together"
}
