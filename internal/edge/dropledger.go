package edge

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/ledger"
)

// DropLedger deletes a stopped edge's copy of its farm's ledger, so that the farm can begin another. The alerts that headquarters
// may lack become notices first, and it returns how many there were. If it can't read them all, it goes on only with loseData.
func DropLedger(disk vfs.FS, data string, farm int, loseData bool) (kept int, err error) {
	r, path := newReplica(farm, nil, func(state.Changes) {}), disk.PathJoin(data, noticesFile)
	err = ledger.Drop(disk, disk.PathJoin(data, "ledger"), r, func(ledgerErr error) error {
		pending, noticesErr := readNotices(disk, path)
		if err := errors.Join(ledgerErr, noticesErr); err != nil && !loseData {
			return fmt.Errorf("nothing was deleted, since this edge's unsent alerts can't be read (%w). --lose-data goes ahead", err)
		}
		r.showOld()
		var unsent []state.Notice
		for _, id := range r.State.Order {
			if alert := r.State.Alerts[id]; r.State.Unsent[id] && alert.ByHand == nil {
				unsent = append(unsent, state.NoticeOf(&alert.Alert))
			}
		}
		file, err := durable.Replace(disk, path, encodeNotices(slices.Concat(unsent, pending)))
		if err != nil {
			return err
		}
		kept = len(unsent)
		return file.Close()
	})
	return kept, err
}

func readNotices(disk vfs.FS, path string) ([]state.Notice, error) {
	data, err := durable.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeNotices(data)
}
