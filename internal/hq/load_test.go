package hq_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func heap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// backlog is what one farm has to send when its link returns.
type backlog struct {
	*farm
	scopes   []*assemble.Scope
	messages []records.Up
}

// backlogs makes one for each farm after the second. Only the first filled alerts of each have samples.
func backlogs(r *rig, alerts, filled int) []*backlog {
	rule := r.rule(gearboxRule)
	var all []*backlog
	var work sync.WaitGroup
	for _, farm := range r.cat.Farms[2:] {
		l := &backlog{farm: r.farm(farm.ID), messages: []records.Up{{Hello: &records.Hello{Wanted: sample.Spans{always}}}, {}}}
		all = append(all, l)
		work.Go(func() {
			for i := range alerts {
				scope := r.alert(rule, farm.ID, 1+i%90, sample.Now()-sample.Time(1+i)*96*sample.Second)
				if i < filled {
					scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
					for _, piece := range r.pieces(scope, farm.ID, always) {
						one := []records.Piece{piece}
						l.messages = append(l.messages, records.Up{Pieces: one, Marks: marksOf(one, 0)})
					}
				}
				l.scopes, l.messages[1].Alerts = append(l.scopes, scope), append(l.messages[1].Alerts, *scope.Alert)
			}
		})
	}
	work.Wait()
	return all
}

// reconnect has every farm return at once, and waits for all acknowledgements. Headquarters
// hangs up on a write that takes too long. A farm then dials again, and resends the rest.
func reconnect(r *rig, all []*backlog) (redials int64) {
	var work sync.WaitGroup
	var dials atomic.Int64
	for i, l := range all {
		work.Go(func() {
			for left := l.messages; len(left) > 0; dials.Add(1) {
				l.dial(r.machines[i%len(r.machines)])
				left = l.sendWhileConnected(left)
			}
		})
	}
	work.Wait()
	return dials.Load() - int64(len(all))
}

// sendWhileConnected returns the messages that had no acknowledgement when the connection ended.
func (f *farm) sendWhileConnected(ups []records.Up) (left []records.Up) {
	first := f.sent + 1
	for _, up := range ups {
		f.post(up)
	}
	for i, up := range ups {
		n := first + uint64(i)
		f.r.await("an acknowledgement", 5*time.Minute, func() bool { return f.isSaved(n) || f.pipe.isClosed() })
		if !f.isSaved(n) {
			left = append(left, up)
		}
	}
	return left
}

// BenchmarkBacklog has 100 farms return at once, each with a day's 900 alerts, and the
// samples of 30 of them. Run it with -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	const farms, alerts, filled = 100, 900, 30
	for name, machines := range map[string]int{"1-machine": 1, "3-machines": 3} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r := &rig{TB: b, realDisk: true}
				r.start(machines, catalog.Reference(2+farms, 90))
				all, other := backlogs(r, alerts, filled), newBystander(r)
				before, start := heap(), time.Now()
				other.during(func() {
					b.ReportMetric(float64(reconnect(r, all)), "redials")
					b.ReportMetric(time.Since(start).Seconds(), "acknowledged-s")
					for _, l := range all {
						for _, scope := range l.scopes[:filled] {
							l.awaitVerdict(scope, records.Complete, 1, 5*time.Minute)
						}
					}
					b.ReportMetric(time.Since(start).Seconds(), "complete-s")
				})
				b.ReportMetric((heap()-before)/farms/alerts, "B/alert")
				reportTimes(b, "lone-ack", other.acks)
				reportTimes(b, "lone", other.times)
				runtime.KeepAlive(all)
			}
		})
	}
}

// BenchmarkOverdue has the same farms send no samples at all, so that 90,000 partial
// records fall due at once. It takes five minutes.
func BenchmarkOverdue(b *testing.B) {
	for b.Loop() {
		r := &rig{TB: b, realDisk: true}
		r.start(1, catalog.Reference(102, 90))
		all, start := backlogs(r, 900, 0), time.Now()
		reconnect(r, all)
		var first, last time.Duration = time.Hour, 0
		for _, l := range all {
			for _, scope := range l.scopes {
				first = min(first, l.awaitVerdict(scope, records.Partial, 1, 10*time.Minute).Saved.UTC().Sub(start))
			}
			l.mu.Lock()
			last = max(last, l.heardAt.Sub(start))
			l.mu.Unlock()
		}
		b.ReportMetric(first.Seconds(), "first-record-s")
		b.ReportMetric(last.Seconds(), "last-record-s")
	}
}

// BenchmarkLoneWhileReading has eight people fetch a snapshot of a whole turbine through the API, over and over.
func BenchmarkLoneWhileReading(b *testing.B) {
	for _, path := range []string{"", "samples?format=binary", "samples", "export?format=csv", "export?format=parquet"} {
		b.Run(cmp.Or(path, "idle"), func(b *testing.B) {
			r, _ := withAPI(b)
			scope := r.alert(r.rule("read gearbox oil temp | alert if above 95 | snapshot only all sensors"), 1, 1, sample.Now())
			r.connected(1).finish([]*assemble.Scope{scope}, records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
			other := newBystander(r)
			var bytes atomic.Int64
			for b.Loop() {
				ctx, cancel := context.WithTimeout(b.Context(), 4*time.Second)
				var work sync.WaitGroup
				for range 8 {
					work.Go(func() {
						for path != "" && ctx.Err() == nil {
							bytes.Add(r.fetch(ctx, fmt.Sprintf("/alerts/%s/%s", scope.Alert.ID(), path)))
						}
					})
				}
				other.during(func() { <-ctx.Done() })
				cancel()
				work.Wait()
			}
			reportTimes(b, "lone", other.times)
			b.ReportMetric(float64(bytes.Load())/b.Elapsed().Seconds()/1e6, "MB/s")
		})
	}
}

// fetch returns how many bytes of an answer came before ctx ended.
func (r *rig) fetch(ctx context.Context, path string) (n int64) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://", r.api.Addr(), "/api/v1", path), nil)
	r.check(err)
	req.Header.Set("Authorization", "Bearer "+webtest.Token)
	res, err := http.DefaultClient.Do(req)
	if err == nil {
		defer res.Body.Close()
		if n, err = io.Copy(io.Discard, res.Body); res.StatusCode != http.StatusOK {
			err = errors.New(res.Status)
		}
	}
	if ctx.Err() == nil {
		r.check(err)
	}
	return n
}

// BenchmarkMemory completes 300,000 alerts, and reports the heap after each third of them.
func BenchmarkMemory(b *testing.B) {
	for b.Loop() {
		r, f := benchRig(b, 1)
		rule, at := r.rule("read converter module voltages | critical if below 620 V | snapshot only power"), sample.Now()
		for _, name := range []string{"100k", "200k", "300k"} {
			for range 100 {
				at += 2 * sample.Minute
				var up records.Up
				var scopes []*assemble.Scope
				for i := range 1000 {
					scope := r.alert(rule, 1, 1, at+sample.Time(i))
					scopes, up.Alerts = append(scopes, scope), append(up.Alerts, *scope.Alert)
				}
				up.Pieces = r.pieces(assemble.Union(scopes), 1, always)
				f.finish(scopes, up)
				f.mu.Lock()
				clear(f.verdicts)
				f.mu.Unlock()
			}
			b.ReportMetric(heap()/1e6, name+"-heap-MB")
		}
	}
}
