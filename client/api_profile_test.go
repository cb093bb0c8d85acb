package client

import (
	"os"
	"path/filepath"
	"testing"
)

// A file that is written in place can be empty after a power cut.
func TestAProfileIsReplacedWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "folders", "client.toml")
	must(t, Profile{Addresses: []string{"old"}}.Save(path))
	must(t, os.Link(path, path+".before"))
	must(t, Profile{Addresses: []string{"new"}}.Save(path))
	for file, want := range map[string]string{path: "new", path + ".before": "old"} {
		if p, err := LoadProfile(file); err != nil || p.Addresses[0] != want {
			t.Errorf("%s has %v, %v", file, p, err)
		}
	}
}
