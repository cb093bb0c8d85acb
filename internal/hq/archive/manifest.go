package archive

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// patientManifest makes writes to Pebble's manifest wait for room, since Pebble ends the process
// if one fails. Any other error still does that: after a failed fsync only a restart knows what the file has.
type patientManifest struct {
	vfs.FS
	// wait pauses, and reports whether to try again.
	wait func(error) bool
}

func (m patientManifest) again(err error) bool { return errors.Is(err, syscall.ENOSPC) && m.wait(err) }

func (m patientManifest) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if !strings.Contains(m.PathBase(name), "MANIFEST") { // That is in the name of the file that points to it, too.
		return file, err
	}
	for m.again(err) {
		file, err = m.FS.Create(name, category)
	}
	if err != nil {
		return nil, err
	}
	return patientFile{file, m}, nil
}

type patientFile struct {
	vfs.File
	manifest patientManifest
}

func (f patientFile) Write(p []byte) (done int, err error) {
	for {
		n, err := f.File.Write(p[done:])
		if done += n; !f.manifest.again(err) {
			return done, err
		}
	}
}
