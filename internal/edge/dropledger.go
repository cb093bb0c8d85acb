package edge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/ledger"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// DropLedger deletes a stopped edge's copy of its farm's ledger, so that the farm can begin another. The alerts and snapshots by hand that
// headquarters awaits word of become notices first, with their courses, and it returns how many there were. Shelves are kept too.
// If it can't read them all, it goes on only with loseData.
func DropLedger(disk vfs.FS, data string, farm int, loseData bool) (kept int, err error) {
	return DropOnlyLedger(disk, data, farm, loseData, 0)
}

// DropOnlyLedger is DropLedger with the site's word that none of so many edges has had its disk replaced or put back. Zero says no such thing.
func DropOnlyLedger(disk vfs.FS, data string, farm int, loseData bool, edges int) (kept int, err error) {
	r, path := newReplica(farm, nil, func(state.Changes) {}), disk.PathJoin(data, noticesFile)
	err = ledger.Drop(disk, disk.PathJoin(data, datadir.Ledger), r, func(ledgerErr error) error {
		pending, noticesErr := readNotices(disk, path)
		if err := errors.Join(ledgerErr, noticesErr); err != nil && !loseData {
			return fmt.Errorf("nothing was deleted, since this edge's unsent alerts can't be read (%w). --lose-data goes ahead", err)
		}
		r.showOld()
		var unsent []state.Notice
		for _, id := range r.State.Order {
			if alert := r.State.Alerts[id]; r.State.OwesHQ(id) || r.State.Following[id].Unsent {
				notice := state.NoticeOf(&alert.Alert)
				notice.Course = alert.Course
				unsent = append(unsent, notice)
			}
		}
		if err := keepShelves(disk, data, r.State.Shelves); err != nil {
			return err
		}
		file, err := durable.Replace(disk, path, encodeNotices(slices.Concat(unsent, pending)))
		if err != nil {
			return err
		}
		kept = len(unsent)
		return file.Close()
	})
	if err != nil {
		return kept, err
	}
	if edges > 0 {
		edges = max(edges, len(r.State.View.Edges))
	}
	return kept, declareWholeLog(disk, data, edges)
}

// shelvesFile has the shelves of a ledger that has been dropped, until the next one has them.
const shelvesFile = datadir.Shelves

func keepShelves(disk vfs.FS, data string, shelves []records.Shelf) error {
	if len(shelves) == 0 {
		return nil
	}
	file, err := durable.Replace(disk, disk.PathJoin(data, shelvesFile), marshalSummed(nil, shelves))
	if err != nil {
		return err
	}
	return file.Close()
}

// commitKeptShelves returns once the ledger has those, if there are any.
func (e *Edge) commitKeptShelves(ctx context.Context) {
	var command state.Command
	path := e.opts.FS.PathJoin(e.opts.Settings.Data, shelvesFile)
	data, err := durable.Read(e.opts.FS, path)
	if err == nil {
		err = unmarshalSummed(data, &command.Shelves)
	}
	for err == nil && chans.Sleep(ctx, mesh.Beat) {
		if e.Led() && e.Commit(ctx, command) == nil {
			err = e.opts.FS.Remove(path)
			break
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.opts.Log.Error("could not take over the shelves of the farm's last ledger", "error", err)
	}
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
