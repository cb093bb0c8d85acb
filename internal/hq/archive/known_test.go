//go:build known

package archive

import (
	"testing"
	"time"
)

// Each machine's tables are damaged at another place.
func TestEveryIndexIsDamaged(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.nodes[0].fill(0, 200)
		for _, n := range c.nodes {
			c.must(n.Barrier(c.Context()))
			c.must(n.index.flush(c.Context()))
		}
		for i, n := range c.nodes {
			n.crash(nil)
			for _, table := range n.files(".sst") {
				_ = n.disk.Flip(table, 0.1*float64(i+1)) // An empty one has nothing to damage.
			}
		}
		for _, n := range c.nodes {
			c.must(n.open())
		}
		c.eventually(5*time.Minute, "the index is pieced together", func() bool { return holds(c.Context(), c.nodes[0].Archive, 1, 0, 200) == nil })
	})
}
