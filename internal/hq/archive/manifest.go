package archive

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
)

// manifestBytes is the size at which Pebble begins another manifest. The present one is also kept in memory.
const manifestBytes = 4 << 20

// patientDisk hides from Pebble every failure to write its manifest, for which it would end the process.
// It tries again for as long as wait says. After that it leaves the folder as a crash at that moment would.
type patientDisk struct {
	vfs.FS
	// wait pauses, and reports whether to try again.
	wait   func(error) bool
	gaveUp atomic.Pointer[error]
}

// err is not nil once nothing that Pebble does is durable any more, whatever it says.
func (d *patientDisk) err() error {
	if err := d.gaveUp.Load(); err != nil {
		return *err
	}
	return nil
}

// persist repeats a step, and reports whether it succeeded in the end.
func (d *patientDisk) persist(step func() error) bool {
	for d.err() == nil {
		err := step()
		if err == nil {
			return true
		}
		if !d.wait(err) {
			d.gaveUp.Store(&err)
		}
	}
	return false
}

func (d *patientDisk) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if !strings.Contains(d.PathBase(name), "MANIFEST") { // That is in the name of the empty file that points to it, too.
		return d.FS.Create(name, category)
	}
	if !d.persist(func() error { file, err = d.FS.Create(name, category); return err }) {
		return vfs.NewMem().Create("unsaved", category)
	}
	return &manifest{File: file, disk: d, path: name}, nil
}

// Remove keeps the files that the last manifest on the disk may name.
func (d *patientDisk) Remove(name string) error {
	if d.err() != nil {
		return nil
	}
	return d.FS.Remove(name)
}

func (d *patientDisk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return patientFolder{dir, d}, nil
}

type patientFolder struct {
	vfs.File
	disk *patientDisk
}

func (f patientFolder) Sync() error {
	f.disk.persist(f.File.Sync)
	return nil
}

// manifest is written anew from memory after a failure, since nobody knows what the file then has.
type manifest struct {
	vfs.File
	disk     *patientDisk
	path     string
	content  []byte
	written  int
	isSpoilt bool
}

// Write leaves the work to Sync, which Pebble calls after each edit.
func (m *manifest) Write(p []byte) (int, error) {
	m.content = append(m.content, p...)
	return len(p), nil
}

func (m *manifest) Sync() error {
	m.disk.persist(func() error {
		err := m.save()
		m.isSpoilt = err != nil
		return err
	})
	m.written = len(m.content)
	return nil
}

func (m *manifest) save() error {
	if !m.isSpoilt {
		_, err := m.File.Write(slices.Clone(m.content[m.written:])) // A file may change what it is given.
		return errors.Join(err, m.File.Sync())
	}
	file, err := durable.Replace(m.disk.FS, m.path, slices.Clone(m.content))
	if err != nil {
		return err
	}
	_ = m.File.Close() // It has been replaced.
	m.File = file
	return nil
}

func (m *manifest) Close() error {
	_ = m.File.Close() // All that counts has been synced.
	return nil
}
