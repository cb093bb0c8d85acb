//go:build unix

package durable_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAPrivateFileIsItsOwnersWhateverWasThere(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secrets")
	must.Do(os.WriteFile(path, []byte("old"), 0o644))
	must.Do(must.Get(durable.Private.Create(path, vfs.WriteCategoryUnspecified)).Close())
	if info := must.Get(os.Stat(path)); info.Mode() != 0o600 || info.Size() != 0 {
		t.Errorf("it has the mode %v, and %d bytes", info.Mode(), info.Size())
	}
}
