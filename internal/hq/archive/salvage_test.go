package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/base/must"
)

// damageEveryIndex stops the machines at different moments, and spoils each one's first table at some share of its length.
func (c *cluster) damageEveryIndex(places ...float64) {
	const pieces = 600
	c.nodes[0].fill(0, pieces)
	var tables [][]string
	for _, n := range c.nodes {
		c.must(n.Barrier(c.Context()))
		c.must(n.index.flush(c.Context()))
		c.must(n.index.db.Compact(c.Context(), []byte{0}, []byte{255}, false))
		time.Sleep(time.Second)
		tables = append(tables, n.files(".sst"))
	}
	for i, n := range c.nodes {
		must.Get(n.Write(c.Context(), &Batch{Set: []Pair{{Key: []byte{'a', byte(i)}, Value: []byte("saved")}}}))
		c.must(n.index.flush(c.Context()))
	}
	for i, n := range c.nodes {
		n.crash(nil)
		for _, table := range tables[i] {
			_ = n.disk.Flip(table, places[i]) // An empty one has nothing to damage.
		}
	}
	for _, n := range c.nodes {
		c.must(n.open())
		_ = n.use(func(db *pebble.DB) error { return scan(db, Range{}, false, func(_, _ []byte) bool { return true }) }) // As its scrub does.
	}
}

func TestIndexesThatAreDamagedInDifferentKeysMendOneAnother(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.damageEveryIndex(0.2, 0.4, 0.6)
		for _, n := range c.nodes {
			c.eventually(5*time.Minute, "the index is pieced together", func() bool { return holds(c.Context(), n.Archive, 1, 0, 600) == nil })
		}
		c.nodes[0].fill(600, 610)
		for _, n := range c.nodes {
			c.must(n.Barrier(c.Context()))
			c.must(holds(c.Context(), n.Archive, 1, 0, 610))
			for i := range c.nodes {
				if value, _, err := n.Get([]byte{'a', byte(i)}); string(value) != "saved" {
					c.Errorf("%s has %q for record %d: %v", n.name, value, i, err)
				}
			}
		}
	})
}

func TestIndexesThatAreDamagedInTheSameKeysAskForABackup(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.damageEveryIndex(0.4, 0.4, 0.4)
		for _, n := range c.nodes {
			c.eventually(time.Minute, "it says what to do", func() bool { return strings.Contains(fmt.Sprint(n.Status().Problems), "restore from a backup") })
			if n.Ready() || holds(c.Context(), n.Archive, 1, 0, 600) == nil {
				c.Errorf("%s goes on", n.name)
			}
		}
	})
}
