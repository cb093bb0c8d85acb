package hq_test

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

const linkBytesPerSecond = 500_000

// stormAlerts is one alert for each sensor that a rule reads on a farm, within 300 ms.
func stormAlerts(r *rig, rule *records.Rule, farm int, start sample.Time) (alerts []records.Alert) {
	for turbine := 1; turbine <= 90; turbine++ {
		a := *r.alert(rule, farm, turbine, start).Alert
		for _, read := range rule.Plan.Read {
			for sensor := range r.cat.Kinds[read.Kind].Count {
				a.Key.Kind, a.Key.Sensor, a.Time = read.Kind, sensor+1, start+sample.Time(len(alerts)*7919%6030)*50_000
				// Headquarters checks the value against the last sample.
				run := snapshottest.Run(r.cat, assemble.StreamID{Farm: farm, Key: a.Key}.Place(), sample.Span{From: a.Time - sample.Second/10, To: a.Time})
				a.Standing, a.Value = records.Confirmed, run.Value(run.Count-1, sensor)
				alerts = append(alerts, a)
			}
		}
	}
	return alerts
}

// stormPieces is a storm's samples, a piece to a message. They are the same for every farm.
func stormPieces(r *rig, rule *records.Rule, start, length sample.Time) (messages [][]byte) {
	var scopes []*assemble.Scope
	for _, a := range stormAlerts(r, rule, 1, start) {
		scopes = append(scopes, assemble.NewScope(&a, rule, r.cat))
	}
	union := assemble.Union(scopes)
	// As on a real link, a piece ends at the last alert's time.
	for end := union.Window.To - sample.Minute + length; end <= union.Window.To; end += length {
		span := sample.Span{From: end - length, To: end}
		if span.From == union.Window.To-sample.Minute {
			span.From = union.Window.From
		}
		for _, g := range union.Groups() {
			piece := snapshottest.Marked(snapshottest.Whole(r.cat, g.Place, g.Span.Clip(span)), 1)
			up := records.Up{N: 1<<32 + uint64(len(messages)), Pieces: []records.Piece{piece}, Marks: []records.Mark{piece.Mark}}
			up.Marks = marksOf(up.Pieces, 0)
			messages = append(messages, records.Pack(up))
		}
	}
	return messages
}

// upload sends messages at a link's rate.
func (f *farm) upload(messages [][]byte) {
	due := time.Now()
	for _, message := range messages {
		due = due.Add(time.Duration(len(message)) * time.Second / linkBytesPerSecond)
		if wait := time.Until(due); wait > 20*time.Millisecond {
			time.Sleep(wait)
		}
		select {
		case f.pipe.up <- message:
		case <-f.pipe.closed:
			return
		}
	}
}

// peakMemory returns the most that Go had from the system while f ran, in MiB.
func peakMemory(f func()) (peak float64) {
	var done atomic.Bool
	var work sync.WaitGroup
	work.Go(func() {
		m := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		for ; !done.Load(); time.Sleep(50 * time.Millisecond) {
			metrics.Read(m)
			peak = max(peak, float64(m[0].Value.Uint64()-m[1].Value.Uint64())/(1<<20))
		}
	})
	f()
	done.Store(true)
	work.Wait()
	return peak
}

// BenchmarkStormsEverywhere has 100 farms each send a storm's alerts, and then its samples as fast as
// a link can, while another has lone alerts. Run it with -benchtime 1x.
func BenchmarkStormsEverywhere(b *testing.B) {
	const farms = 100
	defer debug.SetGCPercent(debug.SetGCPercent(hq.GCPercent))
	for _, length := range []sample.Time{30 * sample.Second, 2 * sample.Second} {
		b.Run(fmt.Sprintf("%.0fs-pieces", length.Seconds()), func(b *testing.B) {
			for b.Loop() {
				stormsEverywhere(b, farms, length)
			}
		})
	}
}

func stormsEverywhere(b *testing.B, farms int, pieceLength sample.Time) {
	r := &rig{TB: b, realDisk: true}
	r.start(1, catalog.Reference(2+farms, 90))
	rule := r.rule("read grid voltages, converter module voltages | critical if below 620 V | snapshot only grid voltages, converter module voltages, power from whole farm")
	other, at := newBystander(r), sample.Now()
	pieces := stormPieces(r, rule, at, pieceLength)
	uploads, alerts := map[*farm][][]byte{}, 0
	for id := 3; id < 3+farms; id++ {
		f, storm := r.connected(id), stormAlerts(r, rule, id, at)
		f.tally.Store(&tally{})
		alerts = len(storm)
		for some := range slices.Chunk(storm, 2000) {
			uploads[f] = append(uploads[f], records.Pack(records.Up{Alerts: some}))
		}
	}
	runtime.GC()
	start := time.Now()
	var dropped atomic.Int64
	peak := peakMemory(func() {
		other.during(func() {
			var work sync.WaitGroup
			for f, alertMessages := range uploads {
				work.Go(func() {
					f.upload(alertMessages)
					f.upload(pieces)
					r.await("every verdict", 5*time.Minute, func() bool { return f.pipe.isClosed() || f.tally.Load().complete.Load() >= int64(alerts) })
					if f.pipe.isClosed() {
						dropped.Add(1)
					}
				})
			}
			work.Wait()
		})
	})
	b.Logf("each farm sent %d alerts, and %d pieces in %d bytes", alerts, len(pieces), len(slices.Concat(pieces...)))
	b.ReportMetric(time.Since(start).Seconds(), "complete-s")
	b.ReportMetric(float64(dropped.Load()), "dropped")
	b.ReportMetric(peak, "peak-MiB")
	b.ReportMetric(slices.Max(other.acks).Seconds()*1e3, "lone-ack-max-ms")
	b.ReportMetric(slices.Max(other.times).Seconds()*1e3, "lone-max-ms")
	reportTimes(b, "lone", other.times)
}

// tally counts what a farm hears, where remembering it all would take more memory than headquarters does.
type tally struct{ complete atomic.Int64 }

func (t *tally) hear(down *records.Down) {
	for _, v := range down.Verdicts {
		if v.State == records.Complete {
			t.complete.Add(int64(len(v.Alerts)))
		}
	}
}

// Farms whose pieces share batches and whose alerts have judges of their own each get their own
// answers, although each sends more at once than its session takes in.
func TestManyFarmsUploadAtOnce(t *testing.T) {
	const farms = 8
	inBubble(t, 3, farms, func(r *rig) {
		rule := r.rule("read wind speed | critical if above 50 | snapshot only wind speed")
		var work sync.WaitGroup
		for id := 1; id <= farms; id++ {
			f := r.farm(id)
			f.connect(r.machines[id%3], records.Hello{})
			scope := r.alert(rule, id, 1, sample.Now())
			ups := []records.Up{{Alerts: []records.Alert{*scope.Alert}}}
			lacks := id%2 == 0
			for from, step := scope.Parts[0].Span.From, sample.Second/5; from < scope.Window.To; from += step {
				span := sample.Span{From: from, To: from + step}
				if !lacks || !span.Has(scope.Alert.Time) {
					ups = append(ups, records.Up{Pieces: r.pieces(scope, id, span)})
				}
			}
			work.Go(func() {
				f.sendAll(ups)
				if lacks {
					time.Sleep(promptly)
					f.noVerdict(scope)
				} else {
					f.awaitVerdict(scope, records.Complete, 1, promptly)
				}
			})
		}
		work.Wait()
	})
}

// BenchmarkDownload fetches a snapshot of about 40 M samples through the API.
func BenchmarkDownload(b *testing.B) {
	r, _ := withAPI(b)
	r.cat = catalog.Reference(2, 33)
	r.cat.Version = 3
	r.edit(model.Edit{Catalog: r.cat})
	scope := r.alert(r.rule("read gearbox oil temp | alert if above 95 | snapshot only all sensors from whole farm"), 1, 1, sample.Now())
	groups, samples := scope.Groups(), 0
	ups := make([]records.Up, len(groups))
	var work sync.WaitGroup
	for i, g := range groups {
		turbine := r.cat.Farm(1).Turbine(g.Turbine)
		samples += r.cat.Kinds[g.Kind].Count * int(r.cat.Hz(turbine, g.Kind)*g.Span.Len().Seconds())
		work.Go(func() { ups[i].Pieces = []records.Piece{snapshottest.Whole(r.cat, g.Place, g.Span)} })
	}
	work.Wait()
	r.connected(1).finish([]*assemble.Scope{scope}, append(ups, records.Up{Alerts: []records.Alert{*scope.Alert}})...)
	for _, path := range []string{"samples", "samples?format=binary", "export?format=parquet", "export?format=csv"} {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				b.SetBytes(r.fetch(b.Context(), fmt.Sprintf("/alerts/%s/%s", scope.Alert.ID(), path)))
			}
			b.ReportMetric(float64(samples)/1e6, "Msamples")
		})
	}
}
