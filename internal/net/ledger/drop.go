package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Drop deletes a stopped member's log. It first gives a Machine all that is in it, also what the member
// never heard to be committed. It then calls save with the outcome of that, and deletes nothing if save fails.
func Drop(disk vfs.FS, dir string, m Machine, save func(readErr error) error) error {
	path := disk.PathJoin(dir, logName)
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := disk.Lock(disk.PathJoin(dir, "LOCK"))
	if err != nil {
		return fmt.Errorf("%s is in use, so stop the machine first: %w", dir, err)
	}
	defer lock.Close()
	if err := save(replay(disk, path, m)); err != nil {
		return err
	}
	if err := disk.Remove(path); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}

func replay(disk vfs.FS, path string, m Machine) error {
	data, err := durable.Read(disk, path)
	if err != nil {
		return err
	}
	_, store, err := parseLog(data)
	if err != nil {
		return err
	}
	var start snapshot
	if stored := must(store.Snapshot()); len(stored.GetData()) > 0 {
		if err := records.Unmarshal(stored.Data, &start); err != nil {
			return err
		}
		if err := m.Restore(start.Machine); err != nil {
			return err
		}
	}
	for index := must(store.FirstIndex()); index <= must(store.LastIndex()); index++ {
		e := must(store.Entries(index, index+1, math.MaxUint64))[0]
		if e.GetType() == pb.EntryConfChange {
			continue
		}
		if id, n, cmd, ok := parseProposal(e.Data); ok && start.Roster.take(id, n) && cmd != nil {
			m.Apply(index, cmd)
		}
	}
	return nil
}
