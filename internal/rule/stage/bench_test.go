package stage_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// load feeds a rule's tasks a farm of reference turbines, a tick at a time.
type load struct {
	tasks   []*stage.Task
	inputs  [][]sample.Group
	runs    []sample.Run // By kind.
	now     sample.Time
	samples int // A tick.
	events  []stage.Event
}

func newLoad(tb testing.TB, rule string, turbines int, hz float64) *load {
	cat, l, rng := catalog.Reference(1, turbines), &load{now: epoch}, rand.New(rand.NewPCG(1, 1))
	for i := range cat.Kinds {
		k := &cat.Kinds[i]
		k.Hz = max(k.Hz, hz)
		r := sample.Run{Kind: k.ID, Sensors: k.Count, Count: int(k.Hz / 10), Step: second / sample.Time(k.Hz)}
		for range r.Count * r.Sensors {
			v := float32(50 + rng.NormFloat64())
			if k.Class == catalog.State {
				v = catalog.StateProducing
			}
			r.Values = binary.LittleEndian.AppendUint32(r.Values, math.Float32bits(v))
		}
		l.runs = append(l.runs, r)
	}
	c := check(tb, rule, cat)
	for _, p := range stage.Partitions(c, cat, 1) {
		task := stage.New(c, cat, 1, p, l.now)
		l.tasks, l.inputs = append(l.tasks, task), append(l.inputs, task.Inputs())
		for _, g := range task.Inputs() {
			l.samples += l.runs[g.Kind].Count * l.runs[g.Kind].Sensors
		}
	}
	for l.now < epoch+plan.Before+c.LookBack()+sample.Minute {
		l.tick()
	}
	return l
}

func (l *load) tick() {
	for i, task := range l.tasks {
		for _, g := range l.inputs[i] {
			r := &l.runs[g.Kind]
			r.Start = l.now + r.Step
			task.Feed(g.Turbine, r)
		}
		l.events = task.Advance(l.now+plan.Tick, l.events[:0])
	}
	l.now += plan.Tick
}

var loads = []struct {
	name, rule string
	turbines   int
	hz         float64
}{
	{"all-means", "read all sensors | rolling mean 10s | alert if above 1000", 9, 100},
	{"all-limits", "read all sensors | alert if above 1000", 9, 100},
	{"all-silent", "read all sensors | group by turbine | alert if silent for 10s", 9, 100},
	{"gearbox", "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95", 90, 0},
	{"one-limit", "read nacelle temp | alert if above 95", 90, 0},
	{"gated-rms", "read gearbox vibration | only while producing | rolling rms 10s | alert if above 95", 90, 0},
	{"lowest", "read grid voltages | group by turbine | take lowest | critical if below 20 for 100 ms", 90, 0},
	{"farm-total", "read power | group by farm | take total | change over 5s | critical if below -20 MW", 90, 0},
	{"peers", "read gearbox oil temp | rolling mean 10s | compare with farm | warn if above 8", 90, 0},
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools give up what they hold only at the second.
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func BenchmarkTick(b *testing.B) {
	for _, c := range loads {
		b.Run(c.name, func(b *testing.B) {
			before := heapBytes()
			l := newLoad(b, c.rule, c.turbines, c.hz)
			size := heapBytes() - before
			b.ReportAllocs()
			for b.Loop() {
				l.tick()
			}
			b.ReportMetric(float64(l.samples*b.N)/b.Elapsed().Seconds()/1e6, "Msamples/s")
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(l.tasks)), "ns/advance")
			b.ReportMetric(size/float64(c.turbines)/1e6, "MB/turbine")
		})
	}
}

func TestARunningTaskDoesNotAllocate(t *testing.T) {
	for _, c := range loads {
		l := newLoad(t, c.rule, min(c.turbines/9, 5), 0)
		if n := testing.AllocsPerRun(200, l.tick); n > 0 {
			t.Errorf("%s allocates %v times a tick", c.name, n)
		}
	}
}

func BenchmarkCoverage(b *testing.B) {
	for _, c := range loads {
		b.Run(c.name, func(b *testing.B) {
			l := newLoad(b, c.rule, c.turbines, 0)
			b.ReportAllocs()
			for b.Loop() {
				l.tasks[0].Coverage()
			}
		})
	}
}

// BenchmarkRefill times what an alert waits for, if its task was hollow until its very sample.
func BenchmarkRefill(b *testing.B) {
	for name, rule := range map[string]string{
		"gearbox": "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95",
		"bolts":   "read bolt load | rolling mean 1 min | alert if above 900",
		"hour":    "read gearbox oil temp | rolling mean 1 hour | alert if above 95",
		"all":     "read all sensors | rolling mean 10s | alert if above 1000",
	} {
		b.Run(name, func(b *testing.B) {
			l, cat := newLoad(b, rule, 1, 0), catalog.Reference(1, 1)
			c := check(b, rule, cat)
			for b.Loop() {
				for i, p := range stage.Partitions(c, cat, 1) {
					l.tasks[i] = stage.New(c, cat, 1, p, l.now)
				}
				for range l.tasks[0].Refill(0) / plan.Tick {
					l.tick()
				}
			}
		})
	}
}

// BenchmarkReview gives a turbine's tasks 20 s at a time, in which each sensor has its own times and its own run.
func BenchmarkReview(b *testing.B) {
	const length = 20 * second
	for _, c := range loads[:3] {
		b.Run(c.name, func(b *testing.B) {
			cat, rng := catalog.Reference(1, 1), rand.New(rand.NewPCG(1, 1))
			runs, samples := make([][]byte, len(cat.Kinds)), 0
			for _, k := range cat.Kinds {
				for sensor := range k.Count {
					var times []sample.Time
					var values []float64
					for at, step := epoch, second/sample.Time(k.Hz); at < epoch+length; at += step {
						times, values = append(times, at+1+sample.Time(rng.Int64N(int64(step)))), append(values, 50+rng.NormFloat64())
					}
					r := sample.Run{Kind: k.ID, First: sensor, Sensors: 1, Count: len(times), Start: times[0], Wide: true}
					r.Times, r.Values = sample.AppendTimes(nil, times), sample.AppendValues(nil, values, true)
					runs[k.ID], samples = r.Append(runs[k.ID]), samples+r.Count
				}
			}
			rule, span := check(b, c.rule, cat), sample.Span{From: epoch, To: epoch + length}
			for b.Loop() {
				for _, p := range stage.Partitions(rule, cat, 1) {
					task := stage.New(rule, cat, 1, p, epoch)
					task.HearApart()
					for _, g := range task.Inputs() {
						if task.FeedAll(1, runs[g.Kind], span); task.TestsSilence() {
							task.HearAll(1, runs[g.Kind], span)
						}
					}
					task.Advance(span.To, nil)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
		})
	}
}
