package hq_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/picture"
	"github.com/windsnap/windsnap/internal/picture/picturetest"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

// The benchmarks use real time and the real disk, and a link with no delay. They
// report the time from the farm sending the last of an alert to its hearing "complete".

func benchRig(b *testing.B, machines int) (*rig, *farm) {
	r := &rig{TB: b, realDisk: true}
	r.start(machines, catalog.Reference(1, 90))
	leader, other := r.roles()
	f := r.farm(1)
	if other == nil {
		other = leader
	}
	f.connect(other, report.Hello{})
	return r, f
}

func eachSize(b *testing.B, run func(*testing.B, *rig, *farm)) {
	for name, machines := range map[string]int{"1-machine": 1, "3-machines": 3} {
		b.Run(name, func(b *testing.B) {
			r, f := benchRig(b, machines)
			run(b, r, f)
		})
	}
}

// finish sends messages, and returns how long the last verdict took.
func (f *farm) finish(scopes []*picture.Scope, ups ...report.Up) time.Duration {
	var messages [][]byte
	for _, up := range ups {
		messages = append(messages, report.Pack(up))
	}
	start := time.Now()
	for _, message := range messages {
		f.pipe.up <- message
	}
	for _, scope := range scopes {
		f.awaitVerdict(scope, report.Complete, 1, time.Minute)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.heardAt.Sub(start)
}

func reportTimes(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, name+"-p99-ms")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkLoneVerdict(b *testing.B) {
	eachSize(b, func(b *testing.B, r *rig, f *farm) {
		rule := r.rule("read gearbox temps | group by turbine | rolling mean 10s | alert if above 95")
		var times []time.Duration
		for i := 0; b.Loop(); i++ {
			scope := r.alert(rule, 1, 1+i%90, sample.Now()+sample.Time(i)*2*sample.Minute)
			tail := scope.Window.To - sample.Second/2
			f.raise(scope)
			f.send(report.Up{Pieces: r.pieces(scope, 1, through(tail))})
			scope.Alert.Rev, scope.Alert.Seals = 1, picturetest.Seals(scope, always, scope.Window.To)
			times = append(times, f.finish([]*picture.Scope{scope},
				report.Up{Alerts: []report.Alert{*scope.Alert}}, report.Up{Pieces: r.pieces(scope, 1, after(tail))}))
		}
		reportTimes(b, "verdict", times)
	})
}

func BenchmarkStormVerdict(b *testing.B) {
	const voltages = "grid voltages, converter module voltages, power"
	for name, c := range map[string]struct{ steps, saved string }{
		"6000-streams":  {"", voltages},
		"90000-streams": {"", "all sensors"},
		"rolling-mean":  {"rolling mean 1s | ", voltages},
	} {
		b.Run(name, func(b *testing.B) {
			eachSize(b, func(b *testing.B, r *rig, f *farm) {
				rule := r.rule("read grid voltages, converter module voltages | " + c.steps + "critical if below 620 V | snapshot only " + c.saved + " from whole farm")
				var raising, verdicts []time.Duration
				for i := 0; b.Loop(); i++ {
					raised, judged := storm(r, f, rule, sample.Now()+sample.Time(i)*2*sample.Minute)
					raising, verdicts = append(raising, raised), append(verdicts, judged)
				}
				reportTimes(b, "alerts", raising)
				reportTimes(b, "verdict", verdicts)
			})
		})
	}
}

// storm raises 6,030 alerts within 300 ms. Every window lacks one last message of pieces.
func storm(r *rig, f *farm, rule *report.Rule, start sample.Time) (raising, verdict time.Duration) {
	var scopes []*picture.Scope
	for turbine := 1; turbine <= 90; turbine++ {
		for _, read := range rule.Plan.Read {
			for sensor := range r.cat.Kinds[read.Kind].Count {
				a := r.alert(rule, 1, turbine, start+sample.Time(len(scopes)*7919%6030)*50_000).Alert
				a.Key.Kind, a.Key.Sensor = read.Kind, sensor+1
				scopes = append(scopes, picture.NewScope(a, rule, r.cat))
			}
		}
	}
	began := time.Now()
	f.raise(scopes...)
	raising = time.Since(began)

	if len(rule.Plan.Steps) > 0 {
		sealStorm(scopes)
		f.raise(scopes...)
	}
	groups := picture.Union(scopes).Groups()
	var last report.Up
	for i := range 3 {
		span := []sample.Span{through(start), {From: start, To: start + 29*sample.Second}, after(start + 29*sample.Second)}[i]
		for some := range slices.Chunk(groups, 32) {
			if last.Pieces != nil {
				f.send(last)
			}
			last.Pieces = nil
			for _, g := range some {
				last.Pieces = append(last.Pieces, picturetest.Whole(r.cat, g.Place, g.Span.Clip(span)))
			}
		}
	}
	return raising, f.finish(scopes, last)
}

func sealStorm(scopes []*picture.Scope) {
	var work sync.WaitGroup
	for some := range slices.Chunk(scopes, 512) {
		work.Go(func() {
			for _, scope := range some {
				scope.Alert.Rev, scope.Alert.Seals = 1, picturetest.Seals(scope, always, scope.Window.To)
			}
		})
	}
	work.Wait()
}

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkBacklog has 100 farms return at once, each with a day's 900 alerts and none
// of their samples yet. It reports the time to acknowledge them all, and the memory that
// each takes while it waits.
func BenchmarkBacklog(b *testing.B) {
	const farms, alerts = 100, 900
	r := &rig{TB: b, realDisk: true}
	r.start(1, catalog.Reference(farms, 90))
	rule := r.rule("read gearbox temps | group by turbine | rolling mean 10s | alert if above 95")
	var fleet []*farm
	for id := 1; id <= farms; id++ {
		fleet = append(fleet, r.connected(id))
	}
	for b.Loop() {
		before, start := heap(), time.Now()
		for _, f := range fleet {
			var up report.Up
			for i := range alerts {
				up.Alerts = append(up.Alerts, *r.alert(rule, f.identity.Farm, 1+i%90, sample.Now()-sample.Time(i)*96*sample.Second).Alert)
			}
			f.post(up)
		}
		for _, f := range fleet {
			r.await("an acknowledgement", 5*time.Minute, func() bool { return f.isSaved(f.sent) })
		}
		b.ReportMetric(time.Since(start).Seconds(), "acknowledged-s")

		// The judge is through the backlog when it gives a later alert its verdict.
		last := r.alert(rule, 1, 1, sample.Now()+sample.Hour)
		fleet[0].seal(last, last.Window.To)
		fleet[0].post(report.Up{Pieces: r.pieces(last, 1, always)})
		fleet[0].awaitVerdict(last, report.Complete, 1, 5*time.Minute)
		b.ReportMetric(time.Since(start).Seconds(), "judging-s")
		b.ReportMetric((heap()-before)/farms/alerts, "B/alert")
	}
}
