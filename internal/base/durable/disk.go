package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// Disk is the real disk, for a process that syncs all the time and has few processors.
//
// Go lets a thread keep its processor through a system call, until its monitor has found it there twice. In a busy process the
// monitor looks only every 10 ms, so it never takes one from a sync of 2 ms. An edge that synced without pause would
// thus compute on one of its two processors. This disk's SyncData gives its processor up first (journal/the-gate.md).
var Disk vfs.FS = disk{vfs.Default}

type disk struct{ vfs.FS }

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return onDisk(d.FS.Create(name, category))
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return onDisk(d.FS.OpenReadWrite(name, category, options...))
}

// diskFile has its own SyncData on Linux.
type diskFile struct{ vfs.File }

func onDisk(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return diskFile{f}, nil
}
