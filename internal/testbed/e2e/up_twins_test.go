//go:build linux

package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
)

func TestUpDeclaresItsTwins(t *testing.T) {
	t.Parallel()
	dir, fleet := t.TempDir(), filepath.Join(t.TempDir(), "fleet.toml")
	must.Do(os.WriteFile(fleet, []byte("turbines = 1\nedges = 2\nwiring = 'site'\nsensors = 'few'\ntwin = true\n"), 0o600))
	for _, args := range [][]string{{"up", fleet, "--dir", dir}, {"up", "--dir", dir}} {
		s := start(t, args...)
		s.await("Ready.", 1)
		layout := must.Get(launch.Open(dir))
		hq := must.Get(layout.API(layout.Find(launch.HQ, 0)...))
		if gateways := must.Get(hq.Gateways(t.Context())); len(gateways) != 1 || gateways[0].Twin != api.TwinYes {
			t.Errorf("its gateways are %+v", gateways)
		}
		hq.Close()
		s.signal(syscall.SIGINT)
		s.status()
	}
}
