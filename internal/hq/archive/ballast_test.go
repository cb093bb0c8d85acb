package archive

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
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

func TestARunningMachineMakesRoomWhenItsLogCannotBeWritten(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		hasBallast := func() bool { return len(n.files(ballastName)) == 1 }
		c.eventually(time.Minute, "space is set aside", hasBallast)
		n.disk.SetFree(0)
		go func() { _, _ = n.Write(c.Context(), &Batch{Vital: true, Set: []Pair{{Key: []byte("key")}}}) }()
		c.eventually(2*careEvery, "it has made room", func() bool { return !hasBallast() })
		n.disk.SetFree(memdisk.Capacity)
		c.eventually(time.Minute, "space is set aside again", hasBallast)
	})
}

func TestAMachineWithAFullDiskReplaysWhatItHadStored(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		n.fill(0, 3)
		c.must(n.packs.sync())
		n.crash(nil)
		n.disk.SetFree(20 << 20)
		c.must(n.open())
		c.eventually(time.Minute, "it has its samples", func() bool { return n.Ready() && holds(c.Context(), n.Archive, 1, 0, 3) == nil })
	})
}

func TestTheBallastMakesRoomToWriteTheLogAnew(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		c.eventually(time.Minute, "space is set aside", func() bool { return len(n.files(ballastName)) == 1 })
		dir := n.cfg.Dir
		n.crash(nil)
		const logBytes = 30 << 20
		log := must.Get(n.disk.OpenReadWrite(dir+"/ledger/log", vfs.WriteCategoryUnspecified))
		must.Get(log.WriteAt([]byte{0}, logBytes))
		c.must(log.Close())
		n.disk.SetFree(logBytes - 1)
		a := &Archive{cfg: Config{FS: n.disk, Dir: dir}}
		if a.dropBallast(); len(n.files(ballastName)) != 0 || a.roomToStart() <= logBytes {
			c.Errorf("it has kept its ballast, or wants only %d bytes", a.roomToStart())
		}
	})
}
