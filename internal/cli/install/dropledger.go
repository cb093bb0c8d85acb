package install

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/edge"
)

// DropLedger is edge.DropLedger for the machine that has a settings file.
func DropLedger(settingsFile string, loseData bool) (kept int, err error) {
	set, err := settings.Load[settings.Edge](settingsFile)
	if err != nil {
		return 0, err
	}
	kept, err = edge.DropLedger(vfs.Default, set.Data, set.Farm, loseData)
	return kept, errors.Join(err, handOver(set.Data))
}
