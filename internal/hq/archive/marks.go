package archive

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
)

// An empty file in the archive's folder says that a restore is under way, and then, under
// another name, that its group is yet to be founded. Being there, it goes when the folder does.
const restoringMark, restoredMark = "restoring", "restored"

func setMark(disk vfs.FS, dir, name string) error {
	file, err := durable.Replace(disk, disk.PathJoin(dir, name), nil)
	if err != nil {
		return err
	}
	return file.Close()
}

func hasMark(disk vfs.FS, dir, name string) (bool, error) {
	_, err := disk.Stat(disk.PathJoin(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func finishRestore(disk vfs.FS, dir string) error {
	if err := disk.Rename(disk.PathJoin(dir, restoringMark), disk.PathJoin(dir, restoredMark)); err != nil {
		return err
	}
	return durable.SyncDir(disk, dir)
}

// UnfinishRestore lets a restore be run again, if its archive has never been at work.
func UnfinishRestore(disk vfs.FS, dir string) error {
	restored, err := Restored(disk, dir)
	begun, ledgerErr := hasMark(disk, dir, ledgerDir)
	if err = errors.Join(err, ledgerErr); err != nil || !restored || begun {
		return err
	}
	return disk.Rename(disk.PathJoin(dir, restoredMark), disk.PathJoin(dir, restoringMark))
}

// HasPast reports whether the archive goes on from an earlier incarnation, as after a restore.
func (a *Archive) HasPast() (has bool, err error) {
	err = a.read(func(db *pebble.DB) error {
		s, err := readState(db)
		has = s.Base > 0
		return err
	})
	return has, err
}

func checkNotRestoring(disk vfs.FS, dir string) error {
	restoring, err := hasMark(disk, dir, restoringMark)
	if restoring {
		return fmt.Errorf(`a restore into %s did not finish: run "windsnap restore" again, or move that folder away`, dir)
	}
	return err
}

// Restored reports whether a folder has a restored archive that has not yet been at work.
func Restored(disk vfs.FS, dir string) (bool, error) { return hasMark(disk, dir, restoredMark) }

func (a *Archive) dropRestoredMark() {
	if restored, _ := Restored(a.cfg.FS, a.cfg.Dir); restored && a.Barrier(a.ctx) == nil {
		a.note("the mark of a restore cannot be removed", errors.Join(
			a.cfg.FS.Remove(a.cfg.FS.PathJoin(a.cfg.Dir, restoredMark)), durable.SyncDir(a.cfg.FS, a.cfg.Dir)))
	}
}
