package cli_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func withEdges(sh *shell) {
	sh.backend.With(func(s *webtest.State) {
		s.Fleet.Farms = []model.Farm{{ID: 1, LinkUp: true, Health: records.Health{Edges: []records.EdgeHealth{{Name: "e1", State: "live"}, {Name: "e2", State: "down"}}}}}
	})
}

func TestSettingsAtTheCommandLine(t *testing.T) {
	sh := newShell(t)
	withEdges(sh)
	stored := func() string { return must.Get(sh.backend.SettingsHistory(1))[0].Text }
	sh.run("settings,show,--farm,1", "go by their own files alone")
	sh.run("settings,set,--farm,1,mqtt=:8883,link_mbps = 2,hq=10.0.0.1:7400 [::1]:7400,--note,a cap", "Saved as version 1")
	sh.run("settings,set,--farm,1,link_mbps=2", "has those settings already")
	sh.run("settings,set,--farm,1,--edge,e2,hold_mb=9000", "version 2")
	sh.run("settings,show,--farm,1", "# e1: waiting", "# e2: down", "mqtt = ':8883'", "hq = ['10.0.0.1:7400', '[::1]:7400']", "[edges.e2]\nhold_mb = 9000")
	sh.run("settings,set,--farm,1,--edge,e9,hold_mb=1", `error: farm 1 has no edge called "e9"`)
	sh.run("settings,set,--farm,1,data=/tmp", "error: data can be set only on the machine")
	sh.run("settings,set,--farm,1,--edge,e1,faults=true", "error: [edges.e1]: faults can be set only on the machine")
	sh.run("settings,set,--farm,1,mqtt", "error: write each setting as KEY=VALUE")
	sh.run("settings,set,--farm,77,mqtt=:1", "error: this machine knows no farm")
	sh.run("settings,unset,--farm,1,hold_mb", `error: headquarters doesn't set "hold_mb" for the whole farm`)
	sh.run("settings,unset,--farm,1,--edge,e2,hold_mb", "version 3")

	file := filepath.Join(t.TempDir(), "farm.toml")
	must.Do(os.WriteFile(file, []byte("\ufeff[[receivers]]\r\nurl = 'gopher://x'\r\n"), 0o600))
	sh.run("settings,apply,--farm,1,"+file, "error: receiver 1: ")
	must.Do(os.WriteFile(file, []byte("\ufeff[[receivers]]\r\nurl = 'http://127.0.0.1:1/SECRET'\r\n"), 0o600))
	sh.run("settings,apply,--farm,1,"+file, "version 4")
	must.Do(os.WriteFile(file, []byte("\ufeff\r\n"), 0o600))
	sh.run("settings,apply,--farm,1,"+file, "error: the file is empty")
	sh.run("settings,revert,--farm,1,0", "version 5")
	sh.run("settings,revert,--farm,1,4", "version 6")
	sh.run("settings,set,--farm,1,influx=:8086", "version 7")
	if text := stored(); !strings.Contains(text, "/SECRET") || strings.Contains(text, "mqtt") {
		t.Errorf("it keeps %q", text)
	}
	sh.run("settings,history,--farm,1", "a cap", "in force")
	sh.run("audit", "set version 1 of farm 1's settings, which changes hq, link_mbps, mqtt")
	for _, line := range []string{"settings,show,--farm,1,--json", "audit"} {
		if out := sh.run(line); strings.Contains(out, "SECRET") {
			t.Errorf("%s shows %s", line, out)
		}
	}
}

func TestABundleAtTheCommandLine(t *testing.T) {
	sh := newShell(t)
	withEdges(sh)
	sh.backend.With(func(s *webtest.State) {
		s.Bundles = map[string][]records.BundleFile{"e1": {{Name: "log.txt", Data: []byte(hot + hot)}, {Name: "../../.profile", Data: []byte("x")}, {Name: "heap.pprof", Missing: "too large"}}}
	})
	file := filepath.Join(t.TempDir(), "bundle.zip")
	sh.run("bundle,--farm,1,-o,"+file, "Wrote", "e1/heap.pprof: too large", "e2: it is out of reach")
	bundle := must.Get(zip.OpenReader(file))
	defer bundle.Close()
	var names []string
	for _, f := range bundle.File {
		names = append(names, f.Name)
	}
	if got := strings.Join(names, " "); got != "health.json settings.json e1/log.txt missing.txt" {
		t.Errorf("it has %s", got)
	}
	sh.run("bundle,--farm,1,--edge,e3", "error: farm 1 has reported no edge machine e3")
	sh.run("audit", "fetched a support bundle of the edges of farm 1")
}
