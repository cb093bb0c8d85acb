package durable

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Private is the real disk, on which Create makes files that only their owner can ever open.
var Private vfs.FS = private{vfs.Default}

type private struct{ vfs.FS }

func (p private) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = os.Remove(name) // If one stays, the next step fails.
	f, err := os.OpenFile(name, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := f.Close(); err != nil {
		return nil, err
	}
	return p.OpenReadWrite(name, category)
}
