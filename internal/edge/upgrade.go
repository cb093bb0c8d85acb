package edge

import (
	"slices"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/upgrade"
)

// upgradeFiles moves what release 0.1.0 kept beside the ledger.
func (e *Edge) upgradeFiles(logOptions log.Options) error {
	fs, dir := e.opts.FS, e.opts.Settings.Data
	if err := upgrade.Samples(dir, logOptions); err != nil {
		return err
	}
	return upgrade.Notices(fs, dir, func(list []state.Notice) error {
		file, err := durable.Replace(fs, fs.PathJoin(dir, noticesFile), encodeNotices(list))
		if err != nil {
			return err
		}
		return file.Close()
	})
}

func converted(old *upgrade.Ledger) stored {
	return stored{State: old.State(), Records: slices.Clone(old.Records)}
}

// applyOld applies an entry of release 0.1.0. One that comes after the upgrade is
// from an edge that was left out of it, and counts for nothing.
func (r *replica) applyOld(index uint64, data []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.old == nil && r.State.Index == 0 {
		r.old = upgrade.NewLedger(r.State.Farm)
	}
	if r.old == nil {
		return nil
	}
	return r.old.Apply(index, data)
}

// showOld shows the old entries that have been replayed, so that the edge works before its farm has a leader.
func (r *replica) showOld() {
	r.turn.Lock()
	defer r.turn.Unlock()
	if r.old != nil {
		r.replace(converted(r.old), r.old)
	}
}

// leaveOld converts the ledger for good, if it is still that of release 0.1.0.
func (r *replica) leaveOld() {
	if r.old == nil {
		return
	}
	for _, carry := range r.old.LastValues() {
		_, _ = r.log.Append(carry) // Every edge logs them, so one whose disk fails is no loss.
	}
	r.log.Hurry()
	r.replace(converted(r.old), nil)
}
