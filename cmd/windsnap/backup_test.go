package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// The first machine's settings list only itself.
func TestBackupAsksTheMachinesThatJoinedLater(t *testing.T) {
	const own, fellow = "127.0.0.1:0", "127.0.0.2:0" // Nothing can listen there.
	data := t.TempDir()
	must.Do(must.Get(must.Get(trust.NewAuthority()).Issue(trust.Identity{Role: trust.HQ, Name: "hq1", Serial: 1})).Save(data))
	must.Do(os.WriteFile(filepath.Join(data, "credentials", "fellows.json"), []byte(`{"version":1,"peers":{"hq1":"`+own+`","hq2":"`+fellow+`"}}`), 0o600))
	node := settings.Node{Name: "hq1", Data: data, Listen: own, Peers: map[string]string{"hq1": own}}
	if err := backUp(t.Context(), io.Discard, settings.HQ{Node: node}, t.TempDir()); err == nil || !strings.Contains(err.Error(), fellow) {
		t.Errorf("it did not try %s: %v", fellow, err)
	}
}

func TestAnAddressIsNoFolderForABackup(t *testing.T) {
	for folder, isLocal := range map[string]bool{
		"s3://bucket/x": false, "ann@store:/backups": false, "store:bucket": false,
		"/mnt/12:30": true, "./store:bucket": true, "backup": true, "backup-2027-01-08T12:30:00": true,
	} {
		if err := checkLocal(folder); (err == nil) != isLocal {
			t.Errorf("%s: %v", folder, err)
		}
	}
}
