package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestALongLogStaysInMemoryOnlyForAMemberThatIsAway(t *testing.T) {
	const logBytes, commandBytes = 4 << 20, 1 << 20
	running(t, 3, func(c *cluster) {
		for _, n := range c.nodes {
			n.group.mu.Lock()
			n.group.cfg.LogBytes = logBytes
			n.group.mu.Unlock()
		}
		time.Sleep(10 * time.Second) // A member counts as slow for a while after it starts.
		leader, followers := c.roles()
		fill := func(name string, count int) {
			for i := range count {
				leader.commit(time.Second, fmt.Sprintf("%s%d %s", name, i, strings.Repeat("x", commandBytes)))
				time.Sleep(time.Second)
			}
		}
		kept := func(n *node) (first uint64, bytes int) {
			n.group.mu.Lock()
			defer n.group.mu.Unlock()
			first = must(n.group.store.FirstIndex())
			return first, weigh(n.group.entriesAfter(first - 1))
		}

		fill("a", 22)
		for _, n := range c.nodes {
			if _, bytes := kept(n); bytes > spareTail+logBytes+commandBytes {
				t.Errorf("%s keeps %d bytes that no member lacks", n.name, bytes)
			}
		}

		lacksFrom := must(followers[0].group.store.LastIndex()) + 1
		followers[0].crash(nil)
		fill("b", 15)
		for _, n := range []*node{leader, followers[1]} {
			if first, _ := kept(n); first > lacksFrom {
				t.Errorf("%s keeps entries from %d, and the member that is away lacks them from %d", n.name, first, lacksFrom)
			}
		}
		c.startAll()
		c.settle()
	})
}
