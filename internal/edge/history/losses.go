package history

import (
	"errors"
	"io/fs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// loss is what budgets have cost one group. It is kept on disk, outside the budgets,
// so that a record can give the true reason after a restart.
type loss struct {
	Group sample.Group
	Gaps  []records.Gap
}

func (s *Store) lossesPath() string { return s.opts.FS.PathJoin(s.opts.Dir, "losses") }

// loadLosses only logs a failure, since no sample depends on the file.
func (s *Store) loadLosses() {
	var losses []loss
	data, err := durable.Read(s.opts.FS, s.lossesPath())
	if err == nil {
		err = records.Unmarshal(data, &losses)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.opts.Log.Error("the reasons for dropped samples are unreadable", "error", err)
		return
	}
	for _, l := range losses {
		s.kept(l.Group).lost = l.Gaps
	}
}

func (s *Store) saveLosses() {
	if !s.newLosses.Swap(false) {
		return
	}
	var losses []loss
	s.mu.Lock()
	for g, k := range s.groups {
		if len(k.lost) > 0 {
			losses = append(losses, loss{g, k.lost})
		}
	}
	s.mu.Unlock()
	file, err := durable.Replace(s.opts.FS, s.lossesPath(), records.Marshal(losses))
	if err == nil {
		err = file.Close()
	}
	if err != nil {
		s.opts.Log.Error("the reasons for dropped samples could not be written to disk", "error", err)
		s.newLosses.Store(true)
	}
}
