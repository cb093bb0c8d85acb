package ledger

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestAMemberThatHasFoundedASecondGroupStops(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n := c.nodes[0]
		n.crash(nil)
		n.disk, n.peers = memdisk.New(), map[string]string{n.name: n.addr}
		for _, other := range c.nodes[1:] {
			c.world.Cut(other.addr, n.addr)
		}
		n.start()
		c.eventually(time.Minute, "it has founded a group", n.group.Ready)
		for _, other := range c.nodes[1:] {
			c.world.Mend(other.addr, n.addr)
		}
		n.wantProblem("so it has stopped")
		if n.group.Ready() || !n.group.Retired() {
			c.Error("it goes on")
		}
		c.nodes[1].commit(10*time.Second, "the others go on")
	})
}

func TestAFounderWaitsForTheWordOfThoseThatJoin(t *testing.T) {
	inBubble(t, 3, func(c *cluster) {
		founder := c.nodes[2]
		c.nodes[0].join, c.nodes[1].join = true, true
		founder.start()
		c.nodes[0].start()
		founder.wantProblem("waiting for edge-01")
		c.startAll()
		c.settle()
		founder.commit(10*time.Second, "first")

		founder.crash(nil)
		founder.disk = memdisk.New()
		founder.start()
		c.settle()
		founder.commit(10*time.Second, "second")
	})
}
