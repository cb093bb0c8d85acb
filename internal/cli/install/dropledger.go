package install

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/net/enrol"
)

// DropLedger is edge.DropOnlyLedger for the machine that has a settings file.
func DropLedger(settingsFile string, loseData, sameDisk bool) (kept int, err error) {
	set, err := settings.Load[settings.Edge](settingsFile)
	if err != nil {
		return 0, err
	}
	var edges int
	if sameDisk {
		fellows, err := enrol.Fellows(set.Data)
		if err != nil {
			return 0, err
		}
		if fellows == nil && len(set.Peers) <= 1 {
			return 0, errors.New("nothing was deleted: without credentials/fellows.json, this edge can't tell how many disks the farm had. Put that file back, or leave out --same-disk")
		}
		edges = max(len(fellows), len(set.Peers))
	}
	kept, err = edge.DropOnlyLedger(vfs.Default, set.Data, set.Farm, loseData, edges)
	return kept, errors.Join(err, handOver(set.Data))
}
