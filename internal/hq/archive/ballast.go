package archive

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/net/ledger"
)

// A machine can't start, or go on after a failed write, without writing its ledger's log anew, and a little more. So it sets
// that much of its disk aside, and ballastStep to grow by, for when something else has filled the rest.
const ballastName, ballastStep = "ballast", 8 << 20

func (a *Archive) roomToStart() int64 {
	return ledger.LogSize(a.cfg.FS, a.cfg.FS.PathJoin(a.cfg.Dir, ledgerDir)) + ballastStep
}

// dropBallast makes that room if there is none, and reports whether the ballast has just gone.
func (a *Archive) dropBallast() bool {
	free, reserve := a.space()
	return reserve > 0 && free < a.roomToStart() && a.cfg.FS.Remove(a.cfg.FS.PathJoin(a.cfg.Dir, ballastName)) == nil
}

// keepBallast sets the space aside once it is to spare.
func (c *caretaker) keepBallast() {
	needed := c.roomToStart()
	if c.ballast >= needed {
		return
	}
	size := needed + ballastStep
	if free, reserve := c.space(); free < reserve+size {
		return
	}
	file, err := c.cfg.FS.Create(c.cfg.FS.PathJoin(c.cfg.Dir, ballastName), vfs.WriteCategoryUnspecified)
	if c.ballast = 0; err != nil {
		return
	}
	_ = file.Preallocate(0, size) // Not every file system can.
	if file.Close() == nil {
		c.ballast = size
	}
}
