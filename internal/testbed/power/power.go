// Package power is a real disk whose power can be cut.
//
// Writes go straight to the disk beneath, so they cost what they always do. A Disk only
// remembers how to undo those that have not been synced. A cut takes back all unsynced
// data, and removes each file whose folder has not been synced since it was made.
// Renames, removals and new folders last at once, which is one of the outcomes that a
// real cut can have. Package memdisk has the others.
package power

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a vfs.FS over the machine's own. It is safe for concurrent use.
type Disk struct {
	vfs.FS
	// on is shared by every change to the disk. A cut takes it for good.
	on sync.RWMutex

	mu    sync.Mutex
	files map[string]*inode // By clean path: all that have been opened for writing.
}

// inode is what a cut would take from one file.
type inode struct {
	unlisted bool // Its folder has not been synced since it was made. Guarded by Disk.mu.

	mu           sync.Mutex
	size, synced int64
	overwritten  []patch // Oldest first.
	patches      int     // How many there have ever been.
}

type patch struct {
	at  int64
	old []byte
}

// Wrap returns a disk with a power switch. The one beneath must be the machine's own.
func Wrap(disk vfs.FS) *Disk { return &Disk{FS: disk, files: map[string]*inode{}} }

// Cut takes back what was not synced. Every later write blocks for ever, so the caller should exit.
func (d *Disk) Cut() (err error) {
	d.on.Lock()
	for path, n := range d.files {
		err = errors.Join(err, n.undo(path))
	}
	return err
}

func (n *inode) undo(path string) error {
	if n.unlisted {
		return os.Remove(path)
	}
	if n.size == n.synced && len(n.overwritten) == 0 {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, p := range slices.Backward(n.overwritten) {
		_, failed := f.WriteAt(p.old, p.at)
		err = errors.Join(err, failed)
	}
	return errors.Join(err, f.Truncate(n.synced), f.Close())
}

// change runs a change to the disk's names.
func (d *Disk) change(do func() error) error {
	d.on.RLock()
	defer d.on.RUnlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	return do()
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (opened vfs.File, err error) {
	err = d.change(func() error {
		f, err := d.FS.Create(name, category)
		if err != nil {
			return err
		}
		n := &inode{unlisted: true}
		d.files[filepath.Clean(name)] = n
		opened = &file{File: f, disk: d, inode: n}
		return nil
	})
	return opened, err
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (opened vfs.File, err error) {
	err = d.change(func() error {
		n := d.files[filepath.Clean(name)]
		if n == nil {
			n = &inode{unlisted: true}
			if info, err := d.Stat(name); err == nil {
				n = &inode{size: info.Size(), synced: info.Size()}
			}
		}
		f, err := d.FS.OpenReadWrite(name, category, options...)
		if err != nil {
			return err
		}
		d.files[filepath.Clean(name)] = n
		opened = &file{File: f, disk: d, inode: n}
		return nil
	})
	return opened, err
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newname, category)
}

// Open implements vfs.FS. A file that is open for reading can be synced too.
func (d *Disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := d.files[filepath.Clean(name)]; n != nil && err == nil {
		return &file{File: f, disk: d, inode: n}, nil
	}
	return f, err
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &folder{File: f, disk: d, path: filepath.Clean(name)}, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldname, newname string) error {
	return d.change(func() error {
		if err := d.FS.Rename(oldname, newname); err != nil {
			return err
		}
		moved := d.forget(oldname)
		d.forget(newname)
		for rest, n := range moved {
			// A name that the rename took over may have been synced long ago.
			n.unlisted = n.unlisted && rest != ""
			d.files[filepath.Clean(newname)+rest] = n
		}
		return nil
	})
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error { return d.remove(name, d.FS.Remove) }

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(name string) error { return d.remove(name, d.FS.RemoveAll) }

func (d *Disk) remove(name string, do func(string) error) error {
	return d.change(func() error {
		err := do(name)
		if err == nil {
			d.forget(name)
		}
		return err
	})
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

// forget takes out the files at or under a path, and returns them by the rest of their paths.
func (d *Disk) forget(name string) map[string]*inode {
	name = filepath.Clean(name)
	taken := map[string]*inode{}
	maps.DeleteFunc(d.files, func(path string, n *inode) bool {
		under := path == name || strings.HasPrefix(path, name+string(filepath.Separator))
		if under {
			taken[path[len(name):]] = n
		}
		return under
	})
	return taken
}
