package archive

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestTheIndexOutlastsAFullDiskAtItsManifest(t *testing.T) {
	var failures atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "MANIFEST") && failures.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	open := func() *index {
		return must.Get(openDB(disk, "/index", slog.New(slog.DiscardHandler), func() error { return nil }, func() {}, func() bool { return true }))
	}
	ix := open()
	failures.Store(3)
	must.Do(ix.db.Set([]byte("key"), []byte("value"), pebble.NoSync))
	must.Do(ix.db.Flush())
	if ix.failure.Load() == nil {
		t.Error("it has nothing to report")
	}
	must.Do(ix.db.Close())
	ix = open()
	defer ix.db.Close()
	if value, _, err := getBytes(ix.db, []byte("key")); string(value) != "value" {
		t.Errorf("it has %q: %v", value, err)
	}
}
