//go:build known

package archive

import (
	"errors"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestKnownABackupFromJustAfterADiskImageIsNotReplaced(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n, saved := c.nodes[0], memdisk.New()
		n.fill(0, 10)
		image := n.disk.Crash(nil)
		c.must(n.try(&Batch{Set: []Pair{{Key: []byte("case"), Value: []byte("open")}}}))
		_, err := c.backup(saved)
		c.must(err)

		n.crash(nil)
		n.disk = image
		c.startAll()
		c.must(n.MarkStart(c.Context()))
		if _, err := c.backup(saved); !errors.Is(err, errOtherHistory) {
			c.Errorf("the later backup is replaced: %v", err)
		}
	})
}
