package durable

import (
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The collector stops and scans the goroutines that are in a sync.
func TestTheDiskSyncsWhileTheCollectorRuns(t *testing.T) {
	var all sync.WaitGroup
	for _, name := range []string{"a", "b", "c"} {
		f, err := Disk.Create(filepath.Join(t.TempDir(), name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		all.Go(func() {
			defer f.Close()
			for range 5 {
				if _, err := f.Write([]byte(name)); err != nil {
					t.Error(err)
				}
				all.Go(runtime.GC)
				if err := f.SyncData(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
}
