package archive

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
)

// failingManifest has a disk whose manifest fails one kind of operation some number of times.
type failingManifest struct {
	mem      *vfs.MemFS
	kind     errorfs.OpKind
	err      error
	spared   atomic.Int64 // Before those that fail.
	failures atomic.Int64
}

func (f *failingManifest) open(disk vfs.FS, isPatient bool) (*index, error) {
	failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == f.kind && strings.Contains(op.Path, "MANIFEST") && f.spared.Add(-1) < 0 && f.failures.Add(-1) >= 0 {
			return f.err
		}
		return nil
	}))
	return openDB(failing, "/index", slog.New(slog.DiscardHandler), func() error { return nil }, func() {}, func() bool { return isPatient })
}

func eachManifestFailure(t *testing.T, test func(*testing.T, *failingManifest)) {
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSync} {
		for _, err := range []error{syscall.ENOSPC, syscall.EIO} {
			t.Run(name+": "+err.Error(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { test(t, &failingManifest{mem: vfs.NewCrashableMem(), kind: kind, err: err}) })
			})
		}
	}
}

// hasAfterACrash checks one key of the index as it is on the disk.
func (f *failingManifest) hasAfterACrash(t *testing.T, key string) {
	t.Helper()
	f.failures.Store(0)
	ix := must.Get(f.open(f.mem.CrashClone(vfs.CrashCloneCfg{}), false))
	defer ix.db.Close()
	if value, _, err := getBytes(ix.db, []byte(key)); string(value) != "value" {
		t.Errorf("it has %q for %s: %v", value, key, err)
	}
}

func store(t *testing.T, ix *index, key string) error {
	must.Do(ix.db.Set([]byte(key), []byte("value"), pebble.NoSync))
	return ix.flush(t.Context())
}

func TestTheIndexOutlastsFailuresOfItsManifest(t *testing.T) {
	eachManifestFailure(t, func(t *testing.T, f *failingManifest) {
		ix := must.Get(f.open(f.mem, true))
		defer ix.db.Close()
		f.failures.Store(3)
		must.Do(store(t, ix, "during"))
		if ix.failure.Load() == nil {
			t.Error("it has nothing to report")
		}
		f.hasAfterACrash(t, "during")
		time.Sleep(time.Minute)
		must.Do(store(t, ix, "after"))
		f.hasAfterACrash(t, "after")
	})
}

func TestAnIndexThatGivesUpItsManifestSaysSoAndLosesNothingDurable(t *testing.T) {
	eachManifestFailure(t, func(t *testing.T, f *failingManifest) {
		f.failures.Store(1)
		if _, err := f.open(f.mem, false); !errors.Is(err, f.err) {
			t.Fatalf("making it: %v", err)
		}
		ix := must.Get(f.open(f.mem, false))
		must.Do(store(t, ix, "one"))
		// After one more flush comes a compaction. The tables that it replaces must stay.
		synctest.Wait()
		f.spared.Store(1)
		f.failures.Store(1)
		must.Do(ix.db.Set([]byte("one"), []byte("value"), pebble.NoSync))
		must.Do(ix.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		must.Do(ix.db.Close())
		if err := ix.failing(); !errors.Is(err, f.err) {
			t.Errorf("compacting: %v", err)
		}
		must.Do(durable.SyncDir(f.mem, "/index"))
		f.hasAfterACrash(t, "one")

		f.failures.Store(1)
		if _, err := f.open(f.mem, false); !errors.Is(err, f.err) {
			t.Fatalf("opening it: %v", err)
		}
		ix = must.Get(f.open(f.mem, false))
		f.failures.Store(1)
		if err := store(t, ix, "two"); !errors.Is(err, f.err) {
			t.Errorf("flushing: %v", err)
		}
		must.Do(ix.db.Close())
		f.hasAfterACrash(t, "one")
	})
}
