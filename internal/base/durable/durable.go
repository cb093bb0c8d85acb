// Package durable changes folders and files in ways that survive a power loss.
package durable

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// MakeDir makes a folder and its parents, for their owner only.
func MakeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if parent == dir {
		return nil
	}
	if _, err := fs.Stat(dir); err == nil {
		// It may be too new to be durable. An old parent need not be readable, though.
		for ; parent != dir && SyncDir(fs, parent) == nil; dir, parent = parent, fs.PathDir(parent) {
		}
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// Read returns all of a file.
func Read(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// Replace writes a file so that a crash leaves the old content or the new. It
// returns the file, open for appending.
func Replace(fs vfs.FS, path string, content []byte) (vfs.File, error) {
	draft := path + ".new"
	f, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err = f.Write(content); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = fs.Rename(draft, path)
	}
	if err == nil {
		err = SyncDir(fs, fs.PathDir(path))
	}
	if err != nil {
		f.Close()
		_ = fs.Remove(draft) // To give the space back. The next try replaces it anyway.
		return nil, err
	}
	return f, nil
}
