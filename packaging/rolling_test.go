//go:build linux && release

package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var (
	turbines = flag.Int("turbines", 6, "the farm's turbines in the rolling restart, at least 6")
	edges    = flag.Int("edges", 3, "its edges")
)

// host is one machine, with folders and a loopback address of its own.
type host struct {
	testing.TB
	program, role, name, address, dir string
	service                           *exec.Cmd
	powerSwitch                       io.Writer // A byte has the service drop its unsynced writes, and end.
}

func (h *host) command(args ...string) *exec.Cmd {
	cmd := exec.Command(h.program, args...)
	cmd.Dir, cmd.Env = h.dir, append(os.Environ(), "WINDSNAP_DIR="+h.dir, "GOMAXPROCS=2")
	return cmd
}

func (h *host) do(args ...string) string { return output(h.TB, h.command(args...)) }

func (h *host) setUp(code string, args ...string) {
	cmd := h.command(append(args, "--name", h.name, "--address", h.address, "--port", "9400", "--data", "data")...)
	cmd.Stdin = strings.NewReader(code)
	output(h.TB, cmd)
	h.start()
}

// background starts a process that ends with the test at the latest.
func (h *host) background(cmd *exec.Cmd) {
	log := must.Get(os.OpenFile(filepath.Join(h.dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	cmd.Stderr = log
	if err := cmd.Start(); err != nil {
		h.Fatal(err)
	}
	h.Cleanup(func() {
		wasEnded := cmd.ProcessState != nil // By the test, which has waited for it.
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); !wasEnded && cmd.ProcessState.Exited() {
			h.Errorf("%v ended by itself: %v", cmd.Args, cmd.ProcessState)
		}
		if cmd != h.service {
			return
		}
		if h.logged("panic: ") || h.logged("fatal error: ") { // Its launcher may have started it again.
			h.Errorf("%s crashed", h.name)
		}
		if h.Failed() {
			h.Logf("%s:\n%s", h.name, must.Get(os.ReadFile(log.Name())))
		}
	})
}

func (h *host) start() {
	h.service = h.command(h.role)
	h.service.Env, h.powerSwitch = append(h.service.Env, "WINDSNAP_POWER_SWITCH=1"), must.Get(h.service.StdinPipe())
	h.background(h.service)
}

// restart does what systemd does.
func (h *host) restart() {
	_ = h.service.Process.Signal(syscall.SIGTERM)
	if err := h.service.Wait(); err != nil {
		h.Fatalf("%s did not stop cleanly: %v", h.name, err)
	}
	h.start()
}

// await waits until the doctor is content, as the runbook says.
func (h *host) await() {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		out, err := h.command("doctor").CombinedOutput()
		if err == nil && !strings.Contains(string(out), "catching up") {
			return
		}
		if time.Now().After(deadline) {
			h.Fatalf("%s:\n%s", h.name, out)
		}
	}
}

type anomaly struct {
	turbine, sensor int
	at              time.Time
}

// overheat has another bearing overheat twice a second, until the returned function is called.
// A bearing's turn comes every 18 s, by when its last alert has cleared.
func overheat(script io.Writer) (stop func() []anomaly) {
	var all []anomaly
	var work sync.WaitGroup
	done := make(chan struct{})
	work.Go(func() {
		for i := 0; ; i++ {
			a := anomaly{1 + i%*turbines, 1 + i / *turbines % 6, time.Now().Add(3 * time.Second)}
			all = append(all, a)
			fmt.Fprintf(script, `{"type":"step","farm":1,"turbine":%d,"kind":"gearbox bearing temp","sensor":%d,"value":170,"for":"2s","at":%q}`+"\n",
				a.turbine, a.sensor, a.at.Format(time.RFC3339Nano))
			select {
			case <-time.After(500 * time.Millisecond):
			case <-done:
				return
			}
		}
	})
	return sync.OnceValue(func() []anomaly { close(done); work.Wait(); return all })
}

// rollingRestart installs a fleet as docs/install.md says, and restarts each machine in turn.
func rollingRestart(t *testing.T, program string) {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(120), rand.IntN(250)) // Other packages' tests use those from 127.128.
	var hosts []*host
	for i, role := range append(slices.Repeat([]string{"hq"}, 3), slices.Repeat([]string{"edge"}, *edges)...) {
		hosts = append(hosts, &host{TB: t, program: program, role: role, name: fmt.Sprint(role, i+1), address: fmt.Sprint(subnet, i+1), dir: t.TempDir()})
	}
	hq := hosts[0]
	hq.setUp("", "init")
	hq.await()
	if err := os.WriteFile(filepath.Join(hq.dir, "catalog.json"), must.Get(json.Marshal(sim.Fleet(1, 1, *turbines, false))), 0o600); err != nil {
		t.Fatal(err)
	}
	hq.do("catalog", "set", "catalog.json")
	hq.do("rules", "add", "--yes", "read gearbox bearing temps | alert if above 150")
	hq.do("certificates", "add", "scada", "--farm", "1", "--out", "scada")
	codes := map[string]string{"hq": hq.do("codes", "add", "--hq", "--machines", "2"), "edge": hq.do("codes", "add", "--farm", "1")}
	var ingest []string
	for _, h := range hosts[1:] {
		farm := "0"
		if h.role == "edge" {
			farm, ingest = "1", append(ingest, h.address+":9402")
		}
		h.setUp(codes[h.role], "join", "--farm", farm, "--hq", hq.address+":9400")
	}
	gateway := hq.command("sim", "--data", "scada", "--turbines", fmt.Sprint(*turbines), "--edges", strings.Join(ingest, ","), "--history", "35s", "--stdin")
	script := must.Get(gateway.StdinPipe())
	hq.background(gateway)
	for _, h := range hosts {
		h.await()
	}

	stop, began := overheat(script), time.Now()
	defer stop()
	time.Sleep(5 * time.Second)
	for _, h := range hosts {
		h.restart()
		h.await()
		time.Sleep(2 * time.Second)
	}
	anomalies, took := stop(), time.Since(began)

	var alerts []api.Alert
	unfinished := func(a api.Alert) bool { return a.State != api.Complete }
	for deadline := time.Now().Add(90 * time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
		alerts = nil
		if err := json.Unmarshal([]byte(hq.do("alerts", "list", "--json", "--limit", "10000")), &alerts); err != nil {
			t.Fatal(err)
		}
		if len(alerts) >= len(anomalies) && !slices.ContainsFunc(alerts, unfinished) {
			break
		}
	}
	var slowest time.Duration
	for _, want := range anomalies {
		i := slices.IndexFunc(alerts, func(a api.Alert) bool {
			return a.Turbine == want.turbine && a.Sensor == want.sensor && a.Time.UTC().Sub(want.at).Abs() <= time.Second
		})
		if i < 0 {
			t.Errorf("no alert for %+v", want)
			continue
		}
		if slowest = max(slowest, time.Duration(alerts[i].Raised-alerts[i].Time)); unfinished(alerts[i]) {
			t.Errorf("the snapshot of %+v is %s:\n%s", want, alerts[i].State, hq.do("snapshot", "status", alerts[i].ID))
		}
	}
	if len(alerts) != len(anomalies) {
		t.Errorf("%d alerts for %d anomalies", len(alerts), len(anomalies))
	}
	t.Logf("%d machines restarted in %.0f s; %d alerts, the slowest raised %.2f s after its sample", len(hosts), took.Seconds(), len(alerts), slowest.Seconds())

	if out := hosts[3].do("doctor", "--test-alert"); !strings.Contains(out, "saved at headquarters, complete") {
		t.Errorf("the test alert:\n%s", out)
	}
}
