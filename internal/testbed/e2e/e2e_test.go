//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestDemo(t *testing.T) {
	long(t)
	dir := t.TempDir()
	s := start(t, "demo", "--exit", "--dir", dir)
	s.await("These came from 3 gateways, through 3 edge machines.", 1)
	s.await("saved samples are exactly those that were sent", 1)
	if status, left := s.status(), nodesIn(dir); status != 0 || left != 0 {
		t.Errorf("status %d, with %d processes left", status, left)
	}
}

func TestCtrlCLeavesNoProcess(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := start(t, "demo", "--exit", "--dir", dir)
	s.await("The generators are sending", 1)
	if n := nodesIn(dir); n != 6 {
		t.Errorf("%d processes run, want 6", n)
	}
	s.signal(syscall.SIGINT)
	if status, left := s.status(), nodesIn(dir); status == 0 || left != 0 {
		t.Errorf("status %d with no snapshot, and %d processes left", status, left)
	}
}

func TestAKilledLauncherLeavesNoProcess(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := start(t, "up", "--dir", dir, "--console")
	s.await("Ready.", 1)
	s.command("pause f1-edge-2")
	s.signal(syscall.SIGKILL)
	eventually(t, "the nodes to end", func() bool { return nodesIn(dir) == 0 })
}

func TestCtrlCEndsPausedNodes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := start(t, "up", "--dir", dir, "--console")
	s.await("Ready.", 1)
	for _, node := range []string{"hq-1", "f1-link-1", "f1-edge-2", "f1-sim-1"} {
		s.command("pause " + node)
	}
	s.signal(syscall.SIGINT)
	if status, left := s.status(), nodesIn(dir); status != 0 || left != 0 {
		t.Errorf("status %d, with %d processes left", status, left)
	}
}

func TestUpStartsAgainOnItsFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := start(t, "up", "--dir", dir, "--console")
	first.await("Ready.", 1)
	layout, err := launch.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	hq, err := layout.API(layout.Find(launch.HQ, 0)...)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := hq.AddRule(t.Context(), api.RuleRequest{Text: story.GearboxRule, Confirm: true}); err != nil {
		t.Fatal(err)
	}
	first.signal(syscall.SIGINT)
	if status := first.status(); status != 0 {
		t.Fatalf("status %d", status)
	}

	second := start(t, "up", "--dir", dir, "--console")
	second.await("Ready.", 1)
	if twin := start(t, "up", "--dir", dir); twin.status() == 0 || !strings.Contains(twin.text(), "running already") {
		t.Error("a running cluster was started again")
	}
	second.command("overheat 1 2")
	eventually(t, "the rule of the first run to fire", func() bool {
		alerts, _ := hq.Alerts(t.Context(), client.AlertSearch{})
		return len(alerts) == 1 && alerts[0].Turbine == 2
	})
	second.signal(syscall.SIGINT)
	second.status()
}

// figures returns the last line of a run that kept its promises. How late an alert is depends on the
// load of the machine that runs the tests, so that is left to TestSmallFarmsAreOnTime.
func figures(s *session) (out map[string]any) {
	s.t.Helper()
	status := s.status()
	lines := strings.Split(strings.TrimSpace(s.text()), "\n")
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &out); err != nil || out["violations"] != out["late_alerts"] || (status == 0) != (out["violations"] == 0.0) {
		s.t.Fatalf("status %d, %v", status, err)
	}
	return out
}

func TestSmallScenarios(t *testing.T) {
	long(t)
	// The others are made of the same parts. WINDSNAP_SCENARIOS=all runs them too.
	names := []string{"chaos", "slow-marker", "slow-marker-no-hold", "wide-faults", "site", "blackout", "alert-rate", "rules", "flood"}
	if os.Getenv("WINDSNAP_SCENARIOS") == "all" {
		names = story.Names()
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := figures(start(t, "bench", name, "--small", "--json", "--dir", t.TempDir()))
			for _, field := range []string{"alerts", "snapshots", "picture_p99_s", "picture_max_s", "alert_latency_p99_s",
				"alert_latency_max_s", "link_bits_per_sample", "edge_samples_per_cpu_s", "edge_peak_rss_mb"} {
				if v, _ := got[field].(float64); v <= 0 {
					t.Errorf("%s is %v", field, got[field])
				}
			}
			for _, role := range []string{"edge", "hq"} {
				for _, field := range []string{"rss_mb", "ledger_mb", "goroutines"} {
					quarters := got["roles"].(map[string]any)[role].(map[string]any)[field].([]any)
					if !slices.ContainsFunc(quarters, func(v any) bool { return v.(float64) > 0 }) {
						t.Errorf("%s of %s is %v", field, role, quarters)
					}
				}
			}
		})
	}
}

// These hold the real scheduler to promise 7: the farm must come back by itself, with every alert right and every
// picture whole, however late. Only two run at a time, so that they crowd no other test.
func TestSmallFarmsRecover(t *testing.T) {
	long(t)
	for i, inTurn := range [][]string{{"starved", "slow-edge", "after-overload"}, {"site-failure"}} {
		t.Run(fmt.Sprint(i+1), func(t *testing.T) {
			t.Parallel()
			for _, name := range inTurn {
				t.Run(name, func(t *testing.T) { figures(start(t, "bench", name, "--small", "--json", "--dir", t.TempDir())) })
			}
		})
	}
}

// Only cores that nothing else uses can show lateness, so this is left to a release: see CONTRIBUTING.md.
// It also fails a farm that says not_dated for a backlog of its own making.
func TestSmallFarmsAreOnTime(t *testing.T) {
	if os.Getenv("WINDSNAP_QUIET") == "" {
		t.Skip("needs four cores to itself, and WINDSNAP_QUIET=1")
	}
	for _, name := range []string{"starved", "slow-edge", "after-overload", "site-failure", "long-backlog", "blackout"} {
		t.Run(name, func(t *testing.T) {
			if late := figures(start(t, "bench", name, "--small", "--json", "--dir", t.TempDir()))["late_alerts"]; late != 0.0 {
				t.Errorf("%v alerts or records were late", late)
			}
		})
	}
}

// Three loopback addresses stand in for three machines.
func TestAScenarioOnNamedHosts(t *testing.T) {
	long(t)
	// The addresses are this test's for as long as it holds the port that names them.
	claim, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer claim.Close()
	port := claim.Addr().(*net.TCPAddr).Port
	subnet := fmt.Sprintf("127.%d.%d", port>>8, port&255)
	dir, fleet := t.TempDir(), filepath.Join(t.TempDir(), "hosts.toml")
	if err := os.WriteFile(fleet, fmt.Appendf(nil, "[[place]]\nnodes = '*'\nhosts = ['%s.{1..3}']\n", subnet), 0o600); err != nil {
		t.Fatal(err)
	}
	if status := start(t, "bench", "storm", "--small", "--prepare", fleet, "--dir", dir, "--start-in", "30s").status(); status != 0 {
		t.Fatalf("prepare: status %d", status)
	}
	var hosts []*session
	for n := 1; n <= 3; n++ {
		hosts = append(hosts, start(t, "up", "--dir", dir, "--host", fmt.Sprint(subnet, ".", n)))
	}
	profiles := t.TempDir()
	played := figures(start(t, "bench", "attach", dir, "--json", "--profiles", profiles))
	for _, pattern := range []string{"f1-edge-1.cpu.*", "f1-edge-3.heap.*", "hq-1.cpu.*"} {
		if kept, _ := filepath.Glob(filepath.Join(profiles, pattern)); kept == nil {
			t.Errorf("no profile %s was kept", pattern)
		}
	}
	if again := figures(start(t, "bench", "check", dir, "--json")); again["alerts"] != played["alerts"] || again["violations"] != played["violations"] {
		t.Errorf("played %v\nchecked again %v", played, again)
	}
	for _, host := range hosts {
		host.signal(syscall.SIGINT)
		host.status()
	}
	kept := figures(start(t, "bench", "figures", dir, "--json"))
	if played["snapshots"] != 1.0 || played["complete_share"] != 1.0 || kept["picture_max_s"] != played["picture_max_s"] || nodesIn(dir) != 0 {
		t.Errorf("played %v\nkept %v", played, kept)
	}
}
