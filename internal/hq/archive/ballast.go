package archive

import "github.com/cockroachdb/pebble/v2/vfs"

// A machine can't start without writing a little. So it sets some of its disk aside, for when something else has filled the rest.
const ballastName, ballastBytes = "ballast", 16 << 20

// dropBallast makes room for a start, if there is none.
func (a *Archive) dropBallast() {
	if free, reserve := a.space(); reserve > 0 && free < ballastBytes/2 {
		_ = a.cfg.FS.Remove(a.cfg.FS.PathJoin(a.cfg.Dir, ballastName)) // It may have gone at the last start.
	}
}

// keepBallast sets the space aside once it is to spare.
func (c *caretaker) keepBallast() {
	if c.hasBallast {
		return
	}
	if free, reserve := c.space(); free < reserve+ballastBytes {
		return
	}
	file, err := c.cfg.FS.Create(c.cfg.FS.PathJoin(c.cfg.Dir, ballastName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = file.Preallocate(0, ballastBytes) // Not every file system can.
		c.hasBallast = file.Close() == nil
	}
}
