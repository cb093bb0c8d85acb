// Package receipt notes in a data folder that its machine has been retired with its data handed over.
package receipt

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/durable"
)

// Member is what a machine knows of its place in its group.
type Member struct {
	IsLed, IsRetired func() bool
	// HasLeave reports whether the others have been shown to have its data.
	HasLeave func() bool
}

// KeepReceipt writes datadir.HandedOver, for "windsnap wipe", if the machine is retired while it has leave. It returns then, or when ctx ends.
func (m Member) KeepReceipt(ctx context.Context, disk vfs.FS, folder string) error {
	path, wasLed := disk.PathJoin(folder, datadir.HandedOver), false
	for !m.IsRetired() && chans.Sleep(ctx, 250*time.Millisecond) {
		if !wasLed && m.IsLed() && !m.IsRetired() {
			wasLed = true
			_ = disk.Remove(path) // There is one only if it has been added again.
		}
	}
	if !m.IsRetired() || !m.HasLeave() {
		return nil
	}
	file, err := durable.Replace(disk, path, nil)
	if err != nil {
		return err
	}
	return file.Close()
}
