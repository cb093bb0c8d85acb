//go:build linux

package e2e

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var warmsFor = flag.Duration("warms", 72*time.Second, "how long the bearing of TestAWarmingBearing is over its limit")

// warming gives a bearing's temp at some seconds from the start of its fault. It passes 30 then, peaks at 80 after two thirds, and is back at the end.
func warming(turbine int, at float64) float64 {
	share := at / warmsFor.Seconds()
	if turbine != 2 {
		return 20
	}
	return math.Round(64*max(20, min(30+75*share, 30+150*(1-share)))) / 64
}

func TestAWarmingBearingShowsItsOnsetWorstValueAndEnd(t *testing.T) {
	long(t)
	fleet := launch.Default()
	fleet.Edges, fleet.Wiring = 3, sim.Site
	layout := must.Get(launch.Prepare(t.TempDir(), fleet))
	t.Cleanup(layout.Release)
	cluster := must.Get(launch.Start(t.Context(), layout, program, ""))
	t.Cleanup(cluster.Stop)
	hq := must.Get(layout.API(layout.Find(launch.HQ, 0)...))
	must.Do(hq.WaitReady(t.Context()))
	must.Get(hq.ImportCatalog(t.Context(), api.CatalogImport{Sensors: []byte("name,unit,hz\nbearing temp,°C,20\n"), Layout: []byte("farm,turbine\n1,1\n1,2\n1,3\n")}))
	token := must.Get(hq.AddToken(t.Context(), api.Token{Name: "scada", Role: api.Gateway, Farm: 1}))
	wait := max(32*time.Second, *warmsFor*3/10)
	must.Get(hq.AddRule(t.Context(), api.RuleRequest{Text: fmt.Sprintf("read bearing temp | alert if above 30 for %.0fs", wait.Seconds()), Confirm: true}))
	must.Do(layout.AwaitConfig(t.Context()))
	var gateway sync.WaitGroup
	t.Cleanup(gateway.Wait)
	fault := time.Now().Add(40 * time.Second).Truncate(time.Second)
	gateway.Go(func() {
		sendLines(t.Context(), layout, token.Secret, fault, func(turbine int, at float64) string { return fmt.Sprint("bearing_temp=", warming(turbine, at)) })
	})
	time.Sleep(time.Until(fault) + wait/2)
	must.Do(cluster.Do("link-down 1"))
	time.Sleep(time.Until(fault) + *warmsFor*2/3)
	must.Do(cluster.Do("kill f1-edge-2"))
	time.Sleep(time.Until(fault) + *warmsFor + 20*time.Second)
	must.Do(cluster.Do("link-up 1"))

	var course api.Course
	eventually(t, "the course, and both linked snapshots", func() bool {
		if alerts, _ := hq.Alerts(t.Context(), client.AlertSearch{}); len(alerts) == 1 {
			course, _ = hq.Course(t.Context(), alerts[0].ID)
		}
		isWhole := course.Span != nil && course.Span.Through == course.Alert.Cleared && len(course.Alert.Unread) == 0
		return isWhole && len(course.Snapshots) == 2 && !slices.ContainsFunc(course.Snapshots, func(a api.Alert) bool { return a.State != api.Complete })
	})
	const step = api.Time(50 * time.Millisecond)
	sent := func(at api.Time) api.Float { return api.Float(warming(2, time.Duration(at-api.At(fault)).Seconds())) }
	a := course.Alert
	if end := a.Linked[1].Time; sent(a.Onset-step) > 30 || sent(a.Onset) <= 30 || a.Linked[0].Time != a.Onset || sent(end-step) <= 30 || sent(end) > 30 {
		t.Errorf("the fault began at %s, and has the onset %s and the links %+v", api.At(fault), a.Onset, a.Linked)
	}
	if a.Worst.Value != 80 || sent(a.Worst.Time) != 80 || a.Latest.Value != sent(a.Latest.Time) || a.Latest.Time != a.Cleared {
		t.Errorf("the worst value is %+v, and the latest %+v", a.Worst, a.Latest)
	}
	length := api.Time(course.StepSeconds * float64(time.Second))
	for _, p := range course.Points {
		low, high := api.Float(math.Inf(1)), api.Float(math.Inf(-1))
		for at := max((p.Time-1)/length*length+step, a.Onset); at <= min((p.Time-1)/length*length+length, a.Cleared); at += step {
			low, high = min(low, sent(at)), max(high, sent(at))
		}
		if p.Low != low || p.High != high {
			t.Errorf("the course has %+v, and %v to %v were sent", p, low, high)
		}
	}
	if want := int((a.Cleared-1)/length - (a.Onset-1)/length + 1); len(course.Points) != want {
		t.Errorf("the course has %d points, want %d", len(course.Points), want)
	}
	for _, linked := range course.Snapshots {
		download, count := must.Get(hq.Download(t.Context(), client.SampleRequest{Alert: linked.ID})), 0
		must.Do(download.Each(func(s *api.Sample) error {
			if count++; s.Value != sent(s.Time) {
				return fmt.Errorf("%s has %+v, and %v was sent", linked.Snapshot, s, sent(s.Time))
			}
			return nil
		}))
		if must.Do(download.Close()); count != 60*20+1 {
			t.Errorf("%s has %d samples", linked.Snapshot, count)
		}
	}
}
