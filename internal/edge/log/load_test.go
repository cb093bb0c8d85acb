//go:build linux

package log_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// turbines is how many one edge of ten holds, as primary or standby.
const turbines = 18

// load gives the batches of simulated turbines. It makes a stretch of them once, longer than a segment, and repeats that.
type load struct {
	kinds sample.Kinds
	data  [][turbines][]byte
}

func newLoad(allFast bool) *load {
	model, start := must.Get(sim.New(1, sim.Fleet(1, 1, turbines, allFast))), sample.Now()
	l := &load{kinds: sample.KindsOf(model.Turbine(1, 1).Kinds()...), data: make([][turbines][]byte, 100)}
	for i := range l.data {
		from := start + sample.Time(i)*sim.BatchEvery
		for t := range turbines {
			for kind := range l.kinds.All() {
				l.data[i][t] = model.Turbine(1, t+1).AppendRuns(l.data[i][t], kind, sample.Span{From: from, To: from + sim.BatchEvery})
			}
		}
	}
	return l
}

func (l *load) entry(step, turbine int) log.Entry {
	from := sample.Time(step) * sim.BatchEvery
	span := sample.Span{From: from, To: from + sim.BatchEvery}
	return log.Entry{Turbine: turbine + 1, Span: span, Arrived: span.To, Kinds: l.kinds, Data: l.data[step%len(l.data)][turbine]}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func bytesWritten() float64 { return float64(must.Get(must.Get(procfs.Self()).IO()).WriteBytes) }

// BenchmarkLoad runs one edge's load in real time on a real disk, a second for each iteration.
// The budget is zero, so from 40 s on it also sifts. Use -benchtime 100x.
func BenchmarkLoad(b *testing.B) {
	for _, allFast := range []bool{false, true} {
		for _, delay := range []time.Duration{0, 10 * time.Millisecond, 200 * time.Millisecond} {
			b.Run(fmt.Sprintf("100Hz=%v/sync=+%v", allFast, delay), func(b *testing.B) { runLoad(b, newLoad(allFast), delay) })
		}
	}
}

func runLoad(b *testing.B, load *load, delay time.Duration) {
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(delay)
		}
		return nil
	}))
	var mu sync.Mutex
	var waiting []log.Stamp
	var waits []time.Duration
	l := must.Get(log.Open(log.Options{FS: disk, Dir: b.TempDir(), Synced: func(through log.Stamp) {
		mu.Lock()
		defer mu.Unlock()
		for ; len(waiting) > 0 && waiting[0] <= through; waiting = waiting[1:] {
			waits = append(waits, time.Duration(sample.Now()-sample.Time(waiting[0])))
		}
	}}))
	defer l.Close()
	l.Pin(nil)
	go l.Run(b.Context())

	// Turbines send in three waves, spread over the beat.
	const waves = 3
	ticks := chans.Every(b.Context(), time.Duration(sim.BatchEvery)/waves)
	cpu, written, wave := cpuTime(), bytesWritten(), 0
	for b.Loop() {
		for range 10 * waves {
			<-ticks
			mu.Lock()
			for turbine := wave % waves; turbine < turbines; turbine += waves {
				waiting = append(waiting, must.Get(l.Append(load.entry(wave/waves, turbine))))
			}
			mu.Unlock()
			wave++
		}
	}
	mu.Lock()
	defer mu.Unlock()
	slices.Sort(waits)
	seconds := float64(b.N)
	b.ReportMetric((cpuTime()-cpu).Seconds()/seconds, "cores")
	b.ReportMetric((bytesWritten()-written)/seconds*86400/1e9, "GB/day")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkFullLog fills the default budget of a real disk, and then opens and reads it.
func BenchmarkFullLog(b *testing.B) {
	const budget = 8e9
	opts := log.Options{FS: vfs.Default, Dir: b.TempDir(), Budget: budget}
	load, l := newLoad(false), must.Get(log.Open(opts))
	go l.Run(b.Context())
	steps := 0
	for ; steps%100 != 0 || l.Usage().Kept < budget; steps++ {
		for turbine := 0; turbine < turbines; {
			if _, err := l.Append(load.entry(steps, turbine)); err == nil {
				turbine++
			} else {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	for len(must.Get(filepath.Glob(opts.Dir+"/*.tail"))) > len(must.Get(filepath.Glob(opts.Dir+"/*.index")))+1 {
		time.Sleep(time.Second)
	}
	_ = l.Close()
	b.Logf("%d MB hold %v", l.Usage().Kept/1e6, time.Duration(steps)*time.Duration(sim.BatchEvery))

	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			l = must.Get(log.Open(opts))
		}
	})
	end := sample.Time(steps) * sim.BatchEvery
	for name, q := range map[string]log.Query{
		"an hour of a kind":     {Kinds: sample.KindsOf(3), Span: sample.Span{To: sample.Hour}},
		"a minute of a turbine": {Kinds: load.kinds, Span: sample.Span{To: sample.Minute}},
		"the last second":       {Kinds: sample.KindsOf(3), Span: sample.Span{From: end - sample.Second, To: end}},
	} {
		q.Turbine = 1
		for _, cold := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/cold=%v", name, cold), func(b *testing.B) {
				for b.Loop() {
					if cold {
						uncache(b, opts.Dir)
					}
					if got, want := len(l.Read(q).Entries), int(q.Span.Len()/sim.BatchEvery); got != want {
						b.Fatalf("%d entries, want %d", got, want)
					}
				}
			})
		}
	}
}

func uncache(b *testing.B, dir string) {
	b.StopTimer()
	defer b.StartTimer()
	for _, path := range must.Get(filepath.Glob(dir + "/*")) {
		file := must.Get(os.Open(path))
		if err := errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()); err != nil {
			b.Fatal(err)
		}
	}
}
