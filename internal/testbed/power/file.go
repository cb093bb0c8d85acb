package power

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// folder is a folder that is open to be synced.
type folder struct {
	vfs.File
	disk *Disk
	path string
}

func (f *folder) Sync() error {
	d := f.disk
	d.on.RLock()
	defer d.on.RUnlock()
	var listed []*inode
	d.mu.Lock()
	for path, n := range d.files {
		if filepath.Dir(path) == f.path {
			listed = append(listed, n)
		}
	}
	d.mu.Unlock()
	if err := f.File.Sync(); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range listed {
		n.unlisted = false
	}
	return nil
}

func (f *folder) SyncData() error { return f.Sync() }

// file is an open file, which notes its writes and syncs in its inode.
type file struct {
	vfs.File
	disk   *Disk
	inode  *inode
	offset int64 // Of the next Read or Write.
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.write(len(p), f.offset, func() (int, error) { return f.File.Write(p) })
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	return f.write(len(p), at, func() (int, error) { return f.File.WriteAt(p, at) })
}

// write keeps the bytes that a write is about to replace, and then does it.
func (f *file) write(length int, at int64, do func() (int, error)) (int, error) {
	f.disk.on.RLock()
	defer f.disk.on.RUnlock()
	n := f.inode
	n.mu.Lock()
	defer n.mu.Unlock()
	if at < n.size {
		old := make([]byte, min(int64(length), n.size-at))
		if _, err := f.ReadAt(old, at); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		n.overwritten = append(n.overwritten, patch{at, old})
		n.patches++
	}
	written, err := do()
	n.size = max(n.size, at+int64(written))
	return written, err
}

func (f *file) Sync() error { return f.sync(f.File.Sync) }

func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo promises nothing, as its contract allows.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

// sync makes lasting what was written before it began.
func (f *file) sync(do func() error) error {
	f.disk.on.RLock()
	defer f.disk.on.RUnlock()
	n := f.inode
	n.mu.Lock()
	size, patches := n.size, n.patches
	n.mu.Unlock()
	if err := do(); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	since := min(n.patches-patches, len(n.overwritten))
	n.synced, n.overwritten = max(n.synced, size), n.overwritten[len(n.overwritten)-since:]
	return nil
}
