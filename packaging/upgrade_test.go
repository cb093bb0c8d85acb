//go:build linux && release

package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/testbed/link"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var (
	farmTurbines = flag.Int("farm-turbines", 3, "each farm's turbines in the upgrade, at least 3")
	alertsEvery  = flag.Duration("alerts-every", 20*time.Second, "how often each of its farms has a burst of 6 alerts, which lasts 6 s")
)

const (
	oldRelease, brokenRelease, newRelease = "1.2.3", "1.2.4", "1.2.5"
	// stepWithin only ends a test that is stuck.
	stepWithin = 10 * time.Minute
)

// site is one farm, behind its link.
type site struct {
	id     int
	link   *link.Link
	edges  []*host
	script io.Writer
}

// fleet is installed from the Debian package, as docs/install.md and docs/fleet.md say.
type fleet struct {
	testing.TB
	hq    *host
	sites []*site
}

func installFleet(t testing.TB, program, key string, sizes ...int) *fleet {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(120), rand.IntN(250))
	newHost := func(role, name string, number int) *host {
		return &host{TB: t, program: program, role: role, name: name, address: fmt.Sprint(subnet, number), dir: t.TempDir()}
	}
	f := &fleet{TB: t, hq: newHost("hq", "hq1", 1)}
	f.hq.setUp("", "init")
	f.hq.await()
	f.write("catalog.json", must.Get(json.Marshal(sim.Fleet(1, len(sizes), *farmTurbines, false))))
	f.hq.do("catalog", "set", "catalog.json")
	f.hq.do("rules", "add", "--yes", "read gearbox bearing temps | alert if above 150")
	for i, size := range sizes {
		s, near := &site{id: i + 1}, link.Standard()
		farm, dish := fmt.Sprint(s.id), fmt.Sprint(subnet, 200+s.id)
		near.RoundTrip = 10 * time.Millisecond // Joining takes many.
		s.link = must.Get(link.New(near, uint64(s.id)))
		t.Cleanup(s.link.Close)
		must.Get(s.link.RelayUDP(dish+":9400", f.hq.address+":9400"))
		must.Get(s.link.RelayTCP(dish+":9402", f.hq.address+":9402"))
		code := f.hq.do("codes", "add", "--farm", farm)
		var ingest []string
		for n := 1; n <= size; n++ {
			h := newHost("edge", fmt.Sprintf("edge%d-%d", s.id, n), 20*s.id+n)
			h.setUp(code, "join", "--farm", farm, "--hq", dish+":9400", "--upgrade-key", key)
			s.edges, ingest = append(s.edges, h), append(ingest, h.address+":9402")
		}
		f.hq.do("certificates", "add", "scada", "--farm", farm, "--out", "scada"+farm)
		gateway := f.hq.command("sim", "--data", "scada"+farm, "--farm", farm, "--turbines", fmt.Sprint(*farmTurbines), "--edges", strings.Join(ingest, ","), "--history", "35s", "--stdin")
		s.script = must.Get(gateway.StdinPipe())
		f.hq.background(gateway)
		f.sites = append(f.sites, s)
	}
	for _, s := range f.sites {
		for _, h := range s.edges {
			h.await()
		}
		s.cut(t, false)
	}
	return f
}

func (f *fleet) write(name string, data []byte) {
	if err := os.WriteFile(filepath.Join(f.hq.dir, name), data, 0o600); err != nil {
		f.Fatal(err)
	}
}

func (s *site) cut(t testing.TB, isCut bool) {
	conditions := link.Standard()
	conditions.CutUp, conditions.CutDown = isCut, isCut
	if err := s.link.Set(conditions); err != nil {
		t.Fatal(err)
	}
}

// ask repeats a command that is refused, as one is while a busy computer holds up some machine.
func (f *fleet) ask(into any, args ...string) {
	args = append(args, "--json")
	out, err := f.hq.command(args...).Output()
	for began := time.Now(); err != nil && time.Since(began) < time.Minute; time.Sleep(time.Second) {
		out, err = f.hq.command(args...).Output()
	}
	if err != nil {
		out = []byte(f.hq.do(args...))
	}
	if err := json.Unmarshal(out, into); err != nil {
		f.Fatal(err)
	}
}

// await polls the upgrade's state.
func (f *fleet) await(what string, isSo func(api.Upgrades) bool) (shown api.Upgrades) {
	f.Helper()
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		shown = api.Upgrades{}
		if f.ask(&shown, "upgrade", "status"); isSo(shown) {
			f.Logf("after %3.0f s: %s", time.Since(began).Seconds(), what)
			return shown
		}
		if time.Since(began) > stepWithin {
			f.Fatalf("not so: %s\n%s", what, f.hq.do("upgrade", "status"))
		}
	}
}

func (f *fleet) refuses(want string, args ...string) {
	f.Helper()
	if out, err := f.hq.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
		f.Errorf("%v: %v, and not %q: %s", args, err, want, out)
	}
}

// children lists the processes that a service has started.
func (h *host) children() (pids []int) {
	for _, path := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", h.service.Process.Pid))) {
		text, _ := os.ReadFile(path) // A thread may end meanwhile.
		for word := range strings.FieldsSeq(string(text)) {
			pids = append(pids, must.Get(strconv.Atoi(word)))
		}
	}
	return pids
}

// cutPower drops what the machine has not synced, and starts it again. A launcher has synced all of its own.
func (h *host) cutPower() {
	if children := h.children(); len(children) > 0 { // It must not take the child's byte, nor see it end.
		_ = h.service.Process.Signal(syscall.SIGSTOP)
		time.Sleep(200 * time.Millisecond)
		must.Get(h.powerSwitch.Write([]byte{0}))
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
			if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", children[0])); err != nil || strings.Contains(string(stat), ") Z ") {
				break
			}
		}
		_ = h.service.Process.Kill()
	} else {
		must.Get(h.powerSwitch.Write([]byte{0}))
	}
	_ = h.service.Wait()
	h.start()
}

func (h *host) logged(text string) bool {
	return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(h.dir, "log")))), text)
}

type farmAnomaly struct {
	anomaly
	farm int
}

// overheat has bursts of bearings overheat on every farm, until the returned function is called. Each one's last alert has cleared by its next turn.
func (f *fleet) overheat(burst int, every time.Duration) (stop func() []farmAnomaly) {
	var all []farmAnomaly
	var work sync.WaitGroup
	done := make(chan struct{})
	work.Go(func() {
		for i, bursts := 0, time.Tick(every); ; {
			for n := range burst {
				for _, s := range f.sites {
					a := anomaly{1 + i%*farmTurbines, 1 + i / *farmTurbines % 6, time.Now().Add(time.Duration(3+n) * time.Second)}
					all = append(all, farmAnomaly{a, s.id})
					fmt.Fprintf(s.script, `{"type":"step","farm":%d,"turbine":%d,"kind":"gearbox bearing temp","sensor":%d,"value":170,"for":"2s","at":%q}`+"\n",
						s.id, a.turbine, a.sensor, a.at.Format(time.RFC3339Nano))
				}
				i++
			}
			select {
			case <-bursts:
			case <-done:
				return
			}
		}
	})
	return sync.OnceValue(func() []farmAnomaly { close(done); work.Wait(); return all })
}

// checkAlerts wants one for each anomaly, with a complete picture. It logs the times to picture, which depend on the computer.
func (f *fleet) checkAlerts(anomalies []farmAnomaly) (alerts []api.Alert) {
	unfinished := func(a api.Alert) bool { return a.State != api.Complete }
	for began := time.Now(); time.Since(began) < 4*time.Minute; time.Sleep(time.Second) {
		alerts = nil
		if f.ask(&alerts, "alerts", "list", "--limit", "10000"); len(alerts) >= len(anomalies) && !slices.ContainsFunc(alerts, unfinished) {
			break
		}
	}
	times := map[int][]float64{}
	for _, want := range anomalies {
		switch i := slices.IndexFunc(alerts, func(a api.Alert) bool {
			return a.Farm == want.farm && a.Turbine == want.turbine && a.Sensor == want.sensor && a.Time.UTC().Sub(want.at).Abs() <= time.Second
		}); {
		case i < 0:
			f.Errorf("no alert for %+v", want)
		case unfinished(alerts[i]):
			f.Errorf("the snapshot of %+v is %s:\n%s", want, alerts[i].State, f.hq.do("snapshot", "status", alerts[i].ID))
		default:
			times[want.farm] = append(times[want.farm], timeToPicture(alerts[i]))
		}
	}
	if len(alerts) != len(anomalies) {
		f.Errorf("%d alerts for %d anomalies", len(alerts), len(anomalies))
	}
	for _, s := range f.sites {
		if all := slices.Sorted(slices.Values(times[s.id])); len(all) > 0 {
			f.Logf("farm %d: %d pictures; the median took %.2f s, and the slowest %.2f", s.id, len(all), all[len(all)/2], all[max(0, len(all)-8):])
		}
	}
	return alerts
}

func windowEnd(a api.Alert) time.Time { return a.Time.UTC().Add(30 * time.Second) }

func timeToPicture(a api.Alert) float64 { return a.Saved.UTC().Sub(windowEnd(a)).Seconds() }

// buildPackages builds some releases into a folder. It returns the program in the first one's Debian package, and the public half of release.key.
func buildPackages(t testing.TB, releases ...string) (dist, program, key string) {
	dist, root := t.TempDir(), t.TempDir()
	for _, release := range releases {
		run(t, "..", "go", "run", "./packaging", "-version", release, "-arch", runtime.GOARCH, "-out", dist)
	}
	run(t, dist, "dpkg-deb", "--extract", fmt.Sprintf("windsnap_%s_%s.deb", releases[0], runtime.GOARCH), root)
	program = filepath.Join(root, "usr/bin/windsnap")
	return dist, program, strings.TrimSpace(run(t, dist, program, "upgrade", "key", "release.key"))
}

func upgradeFile(dist, release string) string {
	return filepath.Join(dist, fmt.Sprintf("windsnap-%s-linux-%s.upgrade", release, runtime.GOARCH))
}

// Farm 1 gets a broken build first. Then farm 2 loses power, while it fetches and in a trial, and farm 3, of one edge, its link.
func TestThreeFarmsAreUpgradedFromHeadquarters(t *testing.T) {
	t.Parallel()
	dist, program, key := buildPackages(t, oldRelease, newRelease)
	f := installFleet(t, program, key, 3, 3, 1)

	good := upgradeFile(dist, newRelease)
	manifest := must.Get(must.Get(signed.Parse(must.Get(os.ReadFile(good)))).Read())
	broken := manifest
	broken.Release = brokenRelease
	f.write("broken.upgrade", must.Get(signed.Pack(broken, must.Get(os.ReadFile(program))[:1<<20])).Bytes()) // It crashes before its first instruction.
	f.refuses("not signed", "upgrade", "add", good)
	run(t, dist, program, "upgrade", "sign", "--key", "release.key", good, filepath.Join(f.hq.dir, "broken.upgrade"))
	f.hq.do("upgrade", "add", "broken.upgrade", good)
	runs := func(farm api.FarmUpgrade, release string) bool {
		return len(farm.Edges) == len(f.sites[farm.Farm-1].edges) && !slices.ContainsFunc(farm.Edges, func(e api.EdgeProgram) bool { return e.Release != release || e.OnTrial })
	}
	allRunOld := func(u api.Upgrades) bool {
		return runs(u.Farms[0], oldRelease) && runs(u.Farms[1], oldRelease) && runs(u.Farms[2], oldRelease)
	}
	f.await("the farms have said what they run", allRunOld)
	stop := f.overheat(6, *alertsEvery)
	defer stop()

	f.hq.do("upgrade", "start", brokenRelease, "--trial", "3s", "--pause", "0s")
	shown := f.await("the broken build has been undone", func(u api.Upgrades) bool { return u.Latest.State != api.UpgradeRunning && allRunOld(u) })
	if !strings.Contains(shown.Latest.Why, "went back from "+brokenRelease+" by itself: it stopped") || shown.Farms[1].State != api.FarmIdle || shown.Farms[2].State != api.FarmIdle {
		t.Errorf("after the broken build:\n%s", f.hq.do("upgrade", "status"))
	}

	f.hq.do("upgrade", "start", newRelease, "--stage", "1,2,3", "--trial", "3s")
	isAThirdThere := func(s *site) func(api.Upgrades) bool {
		return func(api.Upgrades) bool { return s.link.Stats().Down.Bytes > manifest.Size/3 }
	}
	f.await("farm 2 has a third of the package", isAThirdThere(f.sites[1]))
	for _, h := range f.sites[1].edges {
		h.cutPower()
	}
	f.await("farm 3 has a third of the package", isAThirdThere(f.sites[2]))
	f.sites[2].cut(t, true)
	time.Sleep(15 * time.Second)
	f.sites[2].cut(t, false)
	isTrying := func(h *host) bool { return h.logged("version=" + newRelease) }
	f.await("an edge of farm 2 has started the new program", func(u api.Upgrades) bool {
		return slices.ContainsFunc(f.sites[1].edges, isTrying) || u.Latest.State != api.UpgradeRunning
	})
	if i := slices.IndexFunc(f.sites[1].edges, isTrying); i >= 0 {
		f.sites[1].edges[i].cutPower()
	}
	shown = f.await("the upgrade has ended", func(u api.Upgrades) bool { return u.Latest.State != api.UpgradeRunning })
	if shown.Latest.State != api.UpgradeDone {
		t.Fatalf("after the upgrade:\n%s", f.hq.do("upgrade", "status"))
	}
	f.await("every edge runs it, and can go back", func(u api.Upgrades) bool {
		return !slices.ContainsFunc(u.Farms, func(farm api.FarmUpgrade) bool { return !runs(farm, newRelease) || farm.Kept != oldRelease })
	})
	for _, s := range f.sites {
		down := s.link.Stats().Down
		crossings := float64(down.Bytes-down.LostBytes) / float64(manifest.Size)
		if t.Logf("farm %d has had %.2f times the package's %s", s.id, crossings, api.Size(manifest.Size)); crossings >= 2 {
			t.Errorf("the package has crossed farm %d's link twice", s.id)
		}
	}

	f.ask(&shown, "upgrade", "final", "--farm", "1,2", "--yes")
	f.refuses("is final", "upgrade", "back", "--farm", "1")
	f.ask(&shown, "upgrade", "back")
	f.await("two farms are final, and one has gone back", func(u api.Upgrades) bool {
		return u.Farms[0].State == api.FarmFinal && u.Farms[1].State == api.FarmFinal && runs(u.Farms[2], oldRelease)
	})
	f.refuses("older than "+newRelease, "upgrade", "start", brokenRelease)
	f.checkAlerts(stop())
	for _, s := range f.sites {
		s.edges[0].await()
	}
	audit := f.hq.do("audit")
	for _, want := range []string{"added the package of release " + newRelease, "started the upgrade to release " + newRelease, "upgrade of farms 1, 2 final", "had farm 3 go back"} {
		if !strings.Contains(audit, want) {
			t.Errorf("the audit log lacks %q:\n%s", want, audit)
		}
	}
}
