package memdisk

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// appends makes it cheap to append to a new file and sync it. A vfs.MemFS copies the whole
// file at each sync. So a sync is put off, and the writes after it wait, until anything could tell.
type appends struct {
	vfs.FS
	mem *vfs.MemFS

	mu   sync.Mutex
	open []*appender
}

// appender is a file from Create. Its disk's mutex guards it.
type appender struct {
	vfs.File // Catches up before each call.
	disk     *appends
	plain    vfs.File
	owesSync bool
	waiting  []byte
}

func newAppends(mem *vfs.MemFS) *appends {
	d := &appends{mem: mem}
	d.FS = errorfs.Wrap(mem, errorfs.InjectorFunc(d.before))
	return d
}

// before brings the files up to date for any other call. One that only reads can't tell whether they are synced.
func (d *appends) before(op errorfs.Op) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.open {
		if len(f.waiting) > 0 || op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			f.catchUp()
		}
	}
	return nil
}

// crash returns what a power loss leaves.
func (d *appends) crash(cfg vfs.CrashCloneCfg) *vfs.MemFS {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.open {
		f.catchUp()
	}
	return d.mem.CrashClone(cfg)
}

func (d *appends) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	plain, err := d.mem.Create(name, category)
	if err != nil {
		return nil, err
	}
	f := &appender{File: errorfs.WrapFile(plain, errorfs.InjectorFunc(d.before)), disk: d, plain: plain}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open = append(d.open, f)
	return f, nil
}

// catchUp can't fail, since the file is in memory, and open for writing.
func (f *appender) catchUp() {
	if f.owesSync {
		_ = f.plain.Sync()
		f.owesSync = false
	}
	f.writeWaiting()
}

func (f *appender) writeWaiting() {
	if len(f.waiting) > 0 {
		_, _ = f.plain.Write(f.waiting)
		f.waiting = f.waiting[:0]
	}
}

func (f *appender) Write(p []byte) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if !f.owesSync {
		return f.plain.Write(p)
	}
	f.waiting = append(f.waiting, p...)
	return len(p), nil
}

func (f *appender) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.writeWaiting()
	f.owesSync = true
	return nil
}

func (f *appender) SyncData() error { return f.Sync() }

func (f *appender) Close() error {
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	f.catchUp()
	d.open = slices.DeleteFunc(d.open, func(other *appender) bool { return other == f })
	return f.plain.Close()
}
