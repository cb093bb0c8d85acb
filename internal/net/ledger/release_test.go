package ledger

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/durable"
)

func TestAGroupIsUpgradedOneMemberAtATime(t *testing.T) {
	inBubble(t, 3, func(c *cluster) {
		for _, n := range c.nodes {
			n.earlier = true
		}
		c.startAll()
		c.settle()
		upgrade := func(n *node) {
			n.crash(nil)
			n.earlier = false
			n.start()
			time.Sleep(5 * time.Second)
		}
		first, last := c.nodes[0], c.nodes[2]
		upgrade(first)
		last.commit(10*time.Second, "before")
		if problem := first.group.Problem(); first.group.Ready() || !strings.Contains(problem, "upgrade edge-01, edge-02 now") {
			c.Errorf("the first is ready, or says %q", problem)
		}
		if data := must(durable.Read(first.disk, testDir+"/"+logName)); binary.BigEndian.Uint32(data[len(logMagic):]) == firstProtocol {
			c.Error("an earlier release would open its log")
		}
		upgrade(c.nodes[1])
		first.commit(10*time.Second, "between")
		if time.Sleep(5 * time.Second); len(last.list.cmds) != 1 {
			c.Errorf("the earlier release has applied %v", last.list.cmds)
		}
		upgrade(last)
		if problem := first.group.Problem(); len(last.list.cmds) != 2 || problem != "" {
			c.Errorf("the last has applied %v, and the first says %q", last.list.cmds, problem)
		}
	})
}
