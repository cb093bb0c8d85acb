package archive

import (
	"context"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestARestoreThatWasCutShortIsNotTakenForAnEmptyArchive(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n, saved := c.nodes[0], memdisk.New()
		n.fill(0, 20)
		_, err := c.backup(saved)
		c.must(err)
		n.destroy()
		n.disk = saved.Crash(nil)
		ended, cancel := context.WithCancel(c.Context())
		cancel()
		if _, err := Restore(ended, n.disk, "/backup", testDir); err == nil {
			c.Fatal("the restore was not cut short")
		}
		n.disk = n.disk.Crash(nil)
		if err := n.open(); err == nil || !strings.Contains(err.Error(), "did not finish") {
			c.Fatalf("the start: %v", err)
		}
		n.host.Close()
		_, err = Restore(c.Context(), n.disk, "/backup", testDir)
		c.must(err)
		c.startAll()
		n.has(0, 20)
		c.settle()
		if restored, err := Restored(n.disk, testDir); restored || err != nil {
			c.Errorf("it would found a group again: %v", err)
		}
	})
}
