package durable

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncThatFailsSaysSo(t *testing.T) {
	f, err := Disk.OpenReadWrite("/dev/null", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := f.SyncData(); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a device that can't be synced gave %v", err)
	}
}
