// Package memdisk is a disk in memory, for tests. It can be slow, full or broken,
// lose power, and have a byte flipped.
package memdisk

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Capacity is the size that a Disk claims.
const Capacity = 32 << 30

// Disk is a vfs.FS.
type Disk struct {
	vfs.FS
	mem    *appends
	delay  atomic.Int64
	free   atomic.Int64
	broken atomic.Bool
}

// New returns an empty disk.
func New() *Disk { return wrap(vfs.NewCrashableMem()) }

func wrap(mem *vfs.MemFS) *Disk {
	d := &Disk{mem: newAppends(mem)}
	d.FS = errorfs.Wrap(d.mem, errorfs.InjectorFunc(d.inject))
	d.free.Store(Capacity)
	return d
}

// Slow sets how long an fsync takes. One that is under way follows the change.
func (d *Disk) Slow(delay time.Duration) { d.delay.Store(int64(delay)) }

// SetFree sets the free space that the disk reports. At zero, writes fail.
func (d *Disk) SetFree(bytes int64) { d.free.Store(bytes) }

// Break makes every fsync fail, or work again.
func (d *Disk) Break(broken bool) { d.broken.Store(broken) }

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := uint64(d.free.Load())
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: Capacity, UsedBytes: Capacity - free}, nil
}

func (d *Disk) inject(op errorfs.Op) error {
	// Pebble writes its own files while holding mutexes, which would stop a synctest
	// bubble's clock, and it ends the process if they fail. So only its tables suffer.
	if strings.Contains(op.Path, "/index") && !strings.HasSuffix(op.Path, ".sst") {
		return nil
	}
	switch op.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if d.free.Load() == 0 {
			return syscall.ENOSPC
		}
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		for start := time.Now(); ; {
			left := time.Duration(d.delay.Load()) - time.Since(start)
			if left <= 0 {
				break
			}
			time.Sleep(min(left, 100*time.Millisecond))
		}
		if d.broken.Load() {
			return syscall.EIO
		}
	}
	return nil
}

// Crash returns a healthy disk that holds what a power loss now could leave: all that
// was synced and, unless rng is nil, a random part of the rest.
func (d *Disk) Crash(rng *rand.Rand) *Disk {
	if rng == nil {
		return wrap(d.mem.crash(vfs.CrashCloneCfg{}))
	}
	percent := []int{0, 50, 100}[rng.IntN(3)]
	// How many numbers a copy draws depends on timing, so it gets a source of its own.
	return wrap(d.mem.crash(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(rng.Uint64(), 0))}))
}

// Files returns the paths of the files under a folder, in order, and their total size.
func (d *Disk) Files(dir string) (paths []string, bytes int64) {
	names, _ := d.mem.List(dir)
	slices.Sort(names)
	for _, name := range names {
		path := d.PathJoin(dir, name)
		if info, err := d.mem.Stat(path); err == nil && info.IsDir() {
			more, size := d.Files(path)
			paths, bytes = append(paths, more...), bytes+size
		} else if err == nil {
			paths, bytes = append(paths, path), bytes+info.Size()
		}
	}
	return paths, bytes
}

// Flip durably inverts the byte that lies a fraction, from 0 to below 1, into a file.
func (d *Disk) Flip(path string, fraction float64) error {
	info, err := d.mem.Stat(path)
	if err != nil {
		return err
	}
	f, err := d.mem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b, at := []byte{0}, int64(fraction*float64(info.Size()))
	if n, _ := f.ReadAt(b, at); n == 0 {
		return errors.Join(io.ErrUnexpectedEOF, f.Close())
	}
	_, err = f.WriteAt([]byte{^b[0]}, at)
	return errors.Join(err, f.Sync(), f.Close())
}
