package edge

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
)

// Inject implements model.Injector.
func (b backend) Inject(_ context.Context, f api.Fault) error {
	d := time.Duration(f.Seconds * float64(time.Second))
	switch f.Type {
	case api.FaultStallRule:
		b.runner.Stall(f.Rule, f.Turbine, d)
	case api.FaultStallChannels:
		b.sources.StallChannels(f.Turbine, f.Component, d)
	case api.FaultSuppressMarkers:
		b.sources.SuppressMarkers(f.Turbine, f.Component, d)
	case api.FaultSlowDisk:
		b.disk.slow.Store(&slowness{time.Now().Add(d), time.Duration(f.DelaySeconds * float64(time.Second))})
	default:
		return fmt.Errorf("%w: no fault is called %q", model.ErrRefused, f.Type)
	}
	return nil
}

// slowDisk is a disk whose syncs a test can delay.
type slowDisk struct {
	vfs.FS
	slow atomic.Pointer[slowness]
}

type slowness struct {
	until time.Time
	delay time.Duration
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{f, d}, nil
}

func (d *slowDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrap(d.FS.Create(name, c))
}

func (d *slowDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return d.wrap(d.FS.OpenReadWrite(name, c, opts...))
}

func (f slowFile) wait() {
	if s := f.disk.slow.Load(); s != nil && time.Now().Before(s.until) {
		time.Sleep(s.delay)
	}
}

func (f slowFile) Sync() error {
	f.wait()
	return f.File.Sync()
}

func (f slowFile) SyncData() error {
	f.wait()
	return f.File.SyncData()
}
