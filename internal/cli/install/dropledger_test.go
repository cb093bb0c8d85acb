package install_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
)

// The runbook has a farm's first edge forget the others. If it then said that the farm had one disk, the new ledger would wait for no other.
func TestAnEdgeThatHasForgottenItsFellowsCannotSayThatAllDisksAreWhole(t *testing.T) {
	dir := t.TempDir()
	settings, fellows, word := filepath.Join(dir, "settings.toml"), filepath.Join(dir, datadir.Credentials, "fellows.json"), filepath.Join(dir, datadir.WholeLog)
	must.Do(os.Mkdir(filepath.Dir(fellows), 0o700))
	must.Do(os.WriteFile(settings, []byte("name='a'\nfarm=1\ndata='.'\nlisten='127.0.0.1:1'\nweb='127.0.0.1:2'\ningest='127.0.0.1:3'\nhq=['127.0.0.1:4']\n[peers]\na='127.0.0.1:1'\n"), 0o600))
	must.Do(os.WriteFile(fellows, []byte(`{"version":1,"peers":{"a":"127.0.0.1:1","b":"127.0.0.1:5","c":"127.0.0.1:6"}}`), 0o600))
	must.Get(install.DropLedger(settings, false, true))
	said := must.Get(os.ReadFile(word))

	must.Do(os.Remove(fellows))
	if _, err := install.DropLedger(settings, false, true); !strings.Contains(fmt.Sprint(err), "fellows.json") {
		t.Errorf("it was refused with: %v", err)
	}
	if now := must.Get(os.ReadFile(word)); string(now) != string(said) {
		t.Errorf("its word has changed from %q to %q", said, now)
	}
}
