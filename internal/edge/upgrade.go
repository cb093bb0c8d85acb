package edge

import (
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/upgrade"
	"github.com/windsnap/windsnap/internal/sample"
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

func converted(old *upgrade.Ledger, at sample.Time) (s stored) {
	s.State, s.Records = old.Convert(at)
	return s
}

// applyOld applies an earlier release's entry. One that comes after the conversion counts for nothing.
func (r *replica) applyOld(index uint64, data []byte) error {
	if r.old == nil && r.State.Index != 0 {
		return nil
	}
	r.mu.Lock()
	if r.old == nil {
		r.old = upgrade.NewLedger(r.State.Farm)
	}
	lastValues, err := r.old.Apply(index, data)
	r.mu.Unlock()
	r.logLastValues(lastValues)
	return err
}

// showOld shows the old entries that have been replayed, so that the edge works before its farm has a leader.
func (r *replica) showOld() {
	r.turn.Lock()
	defer r.turn.Unlock()
	if r.old != nil {
		r.replace(converted(r.old, sample.Forever), r.old)
	}
}

// leaveOld converts the ledger for good, if it is still an earlier release's.
func (r *replica) leaveOld(at sample.Time) {
	if r.old != nil {
		r.logLastValues(r.old.LastValues())
		r.replace(converted(r.old, at), nil)
	}
}

func (r *replica) logLastValues(carries []log.Entry) {
	if r.log == nil { // The ledger is only being read.
		return
	}
	for _, carry := range carries {
		_, _ = r.log.Append(carry) // Every edge logs them, so one whose disk fails is no loss.
		r.log.Hurry()
	}
}
