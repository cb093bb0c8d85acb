package archive

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestAMachineWithAFullDiskMakesRoomToStart(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		hasBallast := func() bool { return len(n.files(ballastName)) == 1 }
		c.eventually(time.Minute, "space is set aside", hasBallast)
		n.disk.SetFree(0)
		if n.dropBallast(); hasBallast() {
			c.Error("it has made no room")
		}
		n.disk.SetFree(memdisk.Capacity)
		n.crash(nil)
		c.must(n.open())
		c.eventually(time.Minute, "space is set aside again", hasBallast)
	})
}
