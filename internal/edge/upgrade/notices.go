package upgrade

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	pendingFile = datadir.OldPending
	shownFile   = datadir.OldShown
)

// pending is an event of this edge that the ledger had not committed. It has an Alert if it rang.
type pending struct {
	oldstate.Event
	Alert *records.Alert
}

// shown is an alert that any edge had announced.
type shown struct {
	Alert records.Alert
	Event oldstate.Event
}

// Notices gives keep the alerts that 0.1.0 had shown and not committed, if there are any. Some may be
// listed twice. Once keep has made them durable, the old files are deleted.
func Notices(disk vfs.FS, dataDir string, keep func([]state.Notice) error) error {
	var own []pending
	var all []shown
	pendingPath, shownPath := disk.PathJoin(dataDir, pendingFile), disk.PathJoin(dataDir, shownFile)
	if err := errors.Join(readRecord(disk, pendingPath, &own), readRecord(disk, shownPath, &all)); err != nil {
		return err
	}
	for _, p := range own {
		if p.Alert != nil {
			all = append(all, shown{Alert: *p.Alert, Event: p.Event})
		}
	}
	var notices []state.Notice
	for _, s := range all {
		s.Alert.Standing = records.Provisional
		notices = append(notices, state.Notice{Alert: s.Alert, Finding: state.Finding{
			Key: s.Alert.Key, Severity: s.Alert.Severity, Time: s.Alert.Time, Found: s.Alert.Raised, Value: s.Alert.Value,
			Missing: s.Event.Missing, Standing: records.Provisional,
		}})
	}
	if len(notices) > 0 {
		if err := keep(notices); err != nil {
			return err
		}
	}
	return errors.Join(remove(disk, pendingPath), remove(disk, shownPath))
}

// readRecord leaves the record as it is if there is no such file.
func readRecord(disk vfs.FS, path string, record any) error {
	data, err := durable.Read(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = records.Unmarshal(data, record)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func remove(disk vfs.FS, path string) error {
	if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
