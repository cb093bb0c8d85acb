package hq_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// The benchmarks use real time and the real disk, and a link with no delay. They
// report the time from the farm sending the last of an alert to its hearing "complete".

func benchRig(b *testing.B, machines int) (*rig, *farm) {
	r := &rig{TB: b, realDisk: true}
	r.start(machines, catalog.Reference(2, 90))
	leader, other := r.roles()
	f := r.farm(1)
	if other == nil {
		other = leader
	}
	f.connect(other, records.Hello{})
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
func (f *farm) finish(scopes []*assemble.Scope, ups ...records.Up) time.Duration {
	var messages [][]byte
	for _, up := range ups {
		up.Marks = marksOf(up.Pieces, 0)
		messages = append(messages, records.Pack(up))
	}
	start := time.Now()
	for _, message := range messages {
		f.pipe.up <- message
	}
	for _, scope := range scopes {
		f.awaitVerdict(scope, records.Complete, 1, time.Minute)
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
			f.send(records.Up{Pieces: r.pieces(scope, 1, through(tail))})
			scope.Alert.Rev, scope.Alert.Seals = 1, snapshottest.Seals(scope, always, scope.Window.To)
			times = append(times, f.finish([]*assemble.Scope{scope},
				records.Up{Alerts: []records.Alert{*scope.Alert}}, records.Up{Pieces: r.pieces(scope, 1, after(tail))}))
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
				other := newBystander(r)
				var raising, uploads, verdicts []time.Duration
				for i := 0; b.Loop(); i++ {
					raised, uploaded, judged := storm(r, f, other, rule, sample.Now()+sample.Time(i)*2*sample.Minute)
					raising, uploads, verdicts = append(raising, raised), append(uploads, uploaded+judged), append(verdicts, judged)
				}
				reportTimes(b, "alerts", raising)
				reportTimes(b, "verdict", verdicts)
				reportTimes(b, "pieces-and-verdict", uploads)
				reportTimes(b, "lone", other.times)
			})
		})
	}
}

// storm raises 6,030 alerts within 300 ms. Every window lacks one last message of pieces.
func storm(r *rig, f *farm, other *bystander, rule *records.Rule, start sample.Time) (raising, upload, verdict time.Duration) {
	var scopes []*assemble.Scope
	for turbine := 1; turbine <= 90; turbine++ {
		for _, read := range rule.Plan.Read {
			for sensor := range r.cat.Kinds[read.Kind].Count {
				a := r.alert(rule, 1, turbine, start+sample.Time(len(scopes)*7919%6030)*50_000).Alert
				a.Key.Kind, a.Key.Sensor = read.Kind, sensor+1
				if len(rule.Plan.Steps) == 0 { // Such a rule needs no recomputing, apart from the check of its value.
					place := assemble.StreamID{Farm: 1, Key: a.Key}.Place()
					run := snapshottest.Run(r.cat, place, sample.Span{From: a.Time - sample.Second, To: a.Time})
					a.Standing, a.Value = records.Confirmed, run.Value(run.Count-1, sensor)
				}
				scopes = append(scopes, assemble.NewScope(a, rule, r.cat))
			}
		}
	}
	other.during(func() {
		var messages []records.Up
		for some := range slices.Chunk(scopes, 2000) {
			var up records.Up
			for _, scope := range some {
				up.Alerts = append(up.Alerts, *scope.Alert)
			}
			messages = append(messages, up)
		}
		raising = f.sendAll(messages)
	})

	if len(rule.Plan.Steps) > 0 {
		sealStorm(scopes)
		f.raise(scopes...)
	}
	groups := assemble.Union(scopes).Groups()
	var messages []records.Up
	var work sync.WaitGroup
	for _, span := range []sample.Span{through(start), {From: start, To: start + 29*sample.Second}, after(start + 29*sample.Second)} {
		for some := range slices.Chunk(groups, 32) {
			pieces := make([]records.Piece, len(some))
			messages = append(messages, records.Up{Pieces: pieces})
			work.Go(func() {
				for i, g := range some {
					pieces[i] = snapshottest.Whole(r.cat, g.Place, g.Span.Clip(span))
				}
			})
		}
	}
	work.Wait()
	began := time.Now()
	for _, up := range messages[:len(messages)-1] {
		f.send(up)
	}
	upload = time.Since(began)
	if len(rule.Plan.Steps) == 0 {
		time.Sleep(3 * time.Second) // Values are checked from samples that really come 29 s before the last.
	}
	other.during(func() { verdict = f.finish(scopes, messages[len(messages)-1]) })
	return raising, upload, verdict
}

// sendAll sends messages at once, and returns how long the last acknowledgement took.
func (f *farm) sendAll(ups []records.Up) time.Duration {
	var messages [][]byte
	for _, up := range ups {
		f.sent++
		up.N = f.sent
		up.Marks = marksOf(up.Pieces, 0)
		messages = append(messages, records.Pack(up))
	}
	start := time.Now()
	for _, message := range messages {
		f.pipe.up <- message
	}
	for i := range uint64(len(ups)) {
		f.r.await("an acknowledgement", 5*time.Minute, func() bool { return f.isSaved(f.sent - i) })
	}
	return time.Since(start)
}

// bystander is farm 2, which has lone alerts while headquarters is busy with something else.
type bystander struct {
	*farm
	rule *records.Rule
	// From sending an alert to its acknowledgement and, with its samples sent next, to hearing "complete".
	acks, times []time.Duration
}

func newBystander(r *rig) *bystander {
	return &bystander{rule: r.rule("read gearbox oil temp | rolling mean 1s | alert if above 95 | snapshot only gearbox oil temp"), farm: r.connected(2)}
}

func (o *bystander) during(busy func()) {
	var done atomic.Bool
	var work sync.WaitGroup
	work.Go(func() {
		for !done.Load() {
			scope := o.r.alert(o.rule, 2, 1, sample.Now()+sample.Time(len(o.times))*2*sample.Minute)
			scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
			up := records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: o.r.pieces(scope, 2, always)}
			acknowledged := o.sendAll([]records.Up{{Alerts: up.Alerts}})
			o.acks, o.times = append(o.acks, acknowledged), append(o.times, acknowledged+o.finish([]*assemble.Scope{scope}, records.Up{Pieces: up.Pieces}))
		}
	})
	busy()
	done.Store(true)
	work.Wait()
}

func sealStorm(scopes []*assemble.Scope) {
	var work sync.WaitGroup
	for some := range slices.Chunk(scopes, 512) {
		work.Go(func() {
			for _, scope := range some {
				scope.Alert.Rev, scope.Alert.Seals = 1, snapshottest.Seals(scope, always, scope.Window.To)
			}
		})
	}
	work.Wait()
}
