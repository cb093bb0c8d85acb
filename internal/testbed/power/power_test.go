package power

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestACutLeavesOnlyWhatWasSynced(t *testing.T) {
	dir, disk := t.TempDir(), Wrap(vfs.Default)
	path := func(name string) string { return filepath.Join(dir, name) }
	create := func(name, text string) vfs.File {
		f := must.Get(disk.Create(path(name), vfs.WriteCategoryUnspecified))
		t.Cleanup(func() { f.Close() })
		must.Get(f.Write([]byte(text)))
		return f
	}

	log := create("log", "kept")
	must.Do(log.Sync())
	must.Get(log.Write([]byte(", lost")))
	must.Do(create("closed", "lost").Close())
	must.Do(create("removed", "gone").Sync())
	must.Do(disk.Remove(path("removed")))

	must.Do(os.WriteFile(path("old"), []byte("abcdef"), 0o600))
	old := must.Get(disk.OpenReadWrite(path("old"), vfs.WriteCategoryUnspecified))
	defer old.Close()
	must.Get(old.WriteAt([]byte("A"), 0))
	must.Do(old.SyncData())
	must.Get(old.WriteAt([]byte("123"), 1))
	must.Get(old.WriteAt([]byte("4567890"), 2))

	folder := must.Get(disk.OpenDir(dir))
	defer folder.Close()
	must.Do(folder.Sync())
	must.Do(create("unlisted", "synced, but its name was not").Sync())
	draft := create("draft", "new")
	must.Do(draft.Sync())
	must.Do(disk.Rename(path("draft"), path("renamed")))
	must.Get(draft.Write([]byte(", lost")))

	if err := disk.Cut(); err != nil {
		t.Fatal(err)
	}
	got := map[string]string{}
	for _, entry := range must.Get(os.ReadDir(dir)) {
		got[entry.Name()] = string(must.Get(os.ReadFile(path(entry.Name()))))
	}
	if want := map[string]string{"log": "kept", "closed": "", "old": "Abcdef", "renamed": "new"}; !maps.Equal(got, want) {
		t.Errorf("the disk has %q, want %q", got, want)
	}
}
