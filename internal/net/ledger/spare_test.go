package ledger

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// boundedFile can't grow once its disk is full, but into what has been set aside for it.
type boundedFile struct {
	vfs.File
	size, room int64
	isFull     bool
}

func (f *boundedFile) Write(data []byte) (int, error) {
	if f.size += int64(len(data)); f.isFull && f.size > f.room {
		return 0, syscall.ENOSPC
	}
	return len(data), nil
}

func (f *boundedFile) SyncData() error { return nil }

func (f *boundedFile) Preallocate(offset, length int64) error {
	if f.isFull {
		return syscall.ENOSPC
	}
	f.room = offset + length
	return nil
}

func TestTheLogGoesOnForHalfOfItsSpareAfterTheDiskHasFilled(t *testing.T) {
	const spare = 100_000
	for _, before := range []int64{1, spare/2 - 500, spare, 7 * spare / 3} {
		file := &boundedFile{}
		log := logFile{file: file, spare: spare}
		growTo := func(size int64) {
			for file.size < size {
				if err := log.write(&write{sync: true, record: record{Entries: []entry{{Data: make([]byte, 100)}}}}); err != nil {
					t.Fatalf("full at %d bytes, it fails at %d: %v", before, file.size, err)
				}
			}
		}
		growTo(before)
		file.isFull = true
		growTo(file.size + spare/2 - 200)
	}
}
