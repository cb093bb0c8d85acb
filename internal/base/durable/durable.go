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
	f, err := Draft(fs, path, content)
	if err != nil {
		return nil, err
	}
	if err := Publish(fs, path, f); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Draft is the first half of Replace, which waits for no sync.
func Draft(fs vfs.FS, path string, content []byte) (vfs.File, error) {
	f, err := fs.Create(path+draftSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err := f.Write(content); err != nil {
		f.Close()
		discard(fs, path)
		return nil, err
	}
	return f, nil
}

// Publish is the second half. It leaves the draft open, also with an error.
func Publish(fs vfs.FS, path string, draft vfs.File) error {
	err := draft.Sync()
	if err == nil {
		err = fs.Rename(path+draftSuffix, path)
	}
	if err != nil {
		discard(fs, path)
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

const draftSuffix = ".new"

// discard gives a draft's space back. The next try replaces it anyway.
func discard(fs vfs.FS, path string) { _ = fs.Remove(path + draftSuffix) }
