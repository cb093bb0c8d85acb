//go:build linux && release

package main

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
)

var loneEvery = flag.Duration("lone-every", 1100*time.Millisecond, "how often each farm has a lone alert in the benchmark")

// outage is a moment at which one of a farm's edges stopped.
type outage struct {
	farm int
	at   time.Time
}

// meets reports whether a window ended so near it that its picture may have waited.
func (o outage) meets(a api.Alert) bool {
	after := windowEnd(a).Sub(o.at)
	return a.Farm == o.farm && -time.Second <= after && after <= 3*time.Second
}

// BenchmarkPicturesInAFailoverAndAnUpgrade kills each edge of three farms in turn, and then upgrades them from headquarters.
// Windows end all the time, so that no restart finds a gap between them. It takes ten minutes:
//
//	go test -tags release ./packaging -run '^$' -bench Pictures -v -timeout 30m
func BenchmarkPicturesInAFailoverAndAnUpgrade(b *testing.B) {
	dist, program, key := buildPackages(b, oldRelease, newRelease)
	f := installFleet(b, program, key, 3, 3, 3)
	run(b, dist, program, "upgrade", "sign", "--key", "release.key", upgradeFile(dist, newRelease))
	f.hq.do("upgrade", "add", upgradeFile(dist, newRelease))
	stop := f.overheat(1, *loneEvery)
	defer stop()
	time.Sleep(35 * time.Second)

	kills, began := f.killInTurn(), time.Now()
	f.hq.do("upgrade", "start", newRelease, "--stage", "1,2,3", "--trial", "5s")
	if shown := f.await("the upgrade has ended", func(u api.Upgrades) bool { return u.Latest.State != api.UpgradeRunning }); shown.Latest.State != api.UpgradeDone {
		b.Fatal(f.hq.do("upgrade", "status"))
	}
	alerts := f.checkAlerts(stop())

	report := func(name string, outages []outage, isDuring func(api.Alert) bool) {
		var each []float64
		for _, o := range outages {
			each = append(each, slowest(alerts, o.meets))
		}
		b.Logf("the slowest picture at each %s: %.2f", name, each)
		b.ReportMetric(slices.Max(each), name+"-s")
		b.ReportMetric(slowest(alerts, isDuring), "all-"+name+"s-s")
	}
	report("kill", kills, func(a api.Alert) bool { return windowEnd(a).Before(began) })
	report("restart", f.restarts(), func(a api.Alert) bool { return !windowEnd(a).Before(began) })
	b.ReportMetric(0, "ns/op")
}

func slowest(alerts []api.Alert, counts func(api.Alert) bool) (seconds float64) {
	for _, a := range alerts {
		if counts(a) {
			seconds = max(seconds, timeToPicture(a))
		}
	}
	return seconds
}

// killInTurn has each edge dead for 6 s, and gives it time to take its work back. Each farm begins with its leader.
func (f *fleet) killInTurn() (kills []outage) {
	var shown api.Fleet
	f.ask(&shown, "fleet")
	var work sync.WaitGroup
	var mu sync.Mutex
	for i, s := range f.sites {
		leader := slices.IndexFunc(shown.Farms[i].Edges, func(m api.Machine) bool { return m.Leader })
		work.Go(func() {
			for _, h := range slices.Concat(s.edges[leader:], s.edges[:leader]) {
				time.Sleep(rand.N(5 * time.Second))
				mu.Lock()
				kills = append(kills, outage{s.id, time.Now()})
				mu.Unlock()
				_ = h.service.Process.Kill()
				_ = h.service.Wait()
				time.Sleep(6 * time.Second)
				h.start()
				time.Sleep(25 * time.Second)
			}
		})
	}
	work.Wait()
	return kills
}

var restartLine = regexp.MustCompile(`time=(\S+) level=INFO msg=restarting`)

// restarts reads from the edges' logs when they restarted by themselves.
func (f *fleet) restarts() (all []outage) {
	for _, s := range f.sites {
		for _, h := range s.edges {
			for _, line := range restartLine.FindAllStringSubmatch(string(must.Get(os.ReadFile(filepath.Join(h.dir, "log")))), -1) {
				all = append(all, outage{s.id, must.Get(time.Parse(time.RFC3339, line[1]))})
			}
		}
	}
	slices.SortFunc(all, func(a, b outage) int { return a.at.Compare(b.at) })
	return all
}
