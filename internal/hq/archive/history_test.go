package archive

import (
	"errors"
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

func TestABackupIsNotMixedWithWhatFollowsADiskImage(t *testing.T) {
	// What the machine stores after its image is put back. The backup has seconds 10 to 14 of turbine 1.
	for name, pieces := range map[string][]FarmPiece{
		"no piece":     nil,
		"fewer bytes":  {piece(2, 0)},
		"more bytes":   {piece(2, 0), piece(2, 1), piece(2, 2), piece(2, 3), piece(2, 4), piece(2, 5), piece(2, 6), piece(2, 7), piece(2, 8)},
		"other orders": {piece(1, 11), piece(1, 10), piece(1, 12), piece(1, 13)},
	} {
		t.Run(name, func(t *testing.T) {
			running(t, 1, func(c *cluster) {
				n, saved := c.nodes[0], memdisk.New()
				n.fill(0, 10)
				image := n.disk.Crash(nil)
				n.fill(10, 14)
				_, err := c.backup(saved)
				c.must(err)

				n.crash(nil)
				n.disk = image
				c.startAll()
				c.must(n.try(&Batch{Pieces: pieces}))
				for i := range 20 {
					c.must(n.try(&Batch{Set: []Pair{{Key: []byte("other"), Value: fmt.Append(nil, i)}}}))
				}
				if _, err := c.backup(saved); !errors.Is(err, errOtherHistory) {
					c.Errorf("the second backup: %v", err)
				}
				c.must(c.restore(saved))
				c.startAll()
				n.has(0, 14)
			})
		})
	}
}

func TestABackupOfRecordsAloneIsNotReplacedAfterADiskImage(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n, saved := c.nodes[0], memdisk.New()
		startOn := func(disk *memdisk.Disk, records int) {
			n.crash(nil)
			n.disk = disk
			c.startAll()
			c.must(n.MarkStart(c.Context()))
			for i := range records {
				c.must(n.try(&Batch{Set: []Pair{{Key: []byte("case"), Value: fmt.Append(nil, i)}}}))
			}
		}
		n.fill(0, 10)
		image := n.disk.Crash(nil)
		for range 3 {
			startOn(n.disk.Crash(nil), 10)
			_, err := c.backup(saved)
			c.must(err)
		}
		startOn(image, 100)
		for range 2 {
			if _, err := c.backup(saved); !errors.Is(err, errOtherHistory) {
				c.Errorf("after the image, the backup says %v", err)
			}
			startOn(n.disk.Crash(nil), 1)
		}
	})
}
