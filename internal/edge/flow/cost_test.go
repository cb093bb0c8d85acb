package flow

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var costRules = flag.Int("cost", 0, "measure an edge of nine turbines with so many rules on each")

// loaded is one edge's Farm, with the generators' signals. They repeat, so that making them costs little.
type loaded struct {
	*farm
	model  *sim.Model
	groups []sample.Group
	values map[sample.Group][]byte
}

const loop = 10 * second

func newLoaded(t *testing.T, turbines int) *loaded {
	cat := catalog.Reference(1, turbines)
	l := &loaded{
		farm:  &farm{Ledger: edgetest.NewLedger(turbines, "a"), t: t, t0: sample.Now(), through: sample.Now()},
		model: must.Get(sim.New(1, cat)), values: map[sample.Group][]byte{},
	}
	for id := 1; id <= turbines; id++ {
		turbine := l.model.Turbine(1, id)
		for _, kind := range turbine.Kinds() {
			g := sample.Group{Turbine: id, Kind: kind}
			l.groups, l.values[g] = append(l.groups, g), turbine.AppendValues(nil, kind, l.t0, int(loop/turbine.Step(kind)))
		}
	}
	return l
}

func (l *loaded) stretchOf(g sample.Group, span sample.Span) series.Stretch {
	step, sensors := l.model.Turbine(1, g.Turbine).Step(g.Kind), l.model.Catalog().Kinds[g.Kind].Count
	runs := make([]byte, 0, sample.HeaderSize+4*sensors*int(span.Len()/step))
	for row, end := span.From/step, span.To/step; row < end; {
		first := row % (loop / step)
		run := sample.Run{Kind: g.Kind, Sensors: sensors, Count: int(min(end-row, loop/step-first)), Seq: uint64(row), Start: (row + 1) * step, Step: step}
		run.Values = l.values[g][4*sensors*int(first):][:4*sensors*run.Count]
		runs, row = run.Append(runs), row+sample.Time(run.Count)
	}
	return series.Stretch{Span: span, Runs: runs}
}

func (l *loaded) Fetch(_ context.Context, g sample.Group, span sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	l.mu.Lock()
	span.To = max(span.From, min(span.To, l.through))
	l.mu.Unlock()
	return l.stretchOf(g, span), nil
}

// extremes returns the range of a kind's values, and the highest mean of any sensor over 5 s.
func (l *loaded) extremes(kind *catalog.Kind) (values stage.Range, mean float64) {
	values, mean = stage.NoValues(), math.Inf(-1)
	for g, data := range l.values {
		all := sample.Run{Sensors: kind.Count, Count: len(data) / 4 / kind.Count, Values: data}
		for sensor := 0; g.Kind == kind.ID && sensor < kind.Count; sensor++ {
			sum, half := 0.0, all.Count/2
			for row := range all.Count + half {
				v := all.Value(row%all.Count, sensor)
				if values, sum = values.Hull(stage.Range{Low: v, High: v}), sum+v; row >= half {
					sum -= all.Value(row-half, sensor)
					mean = max(mean, sum/float64(half))
				}
			}
		}
	}
	return values, mean
}

// drawRules has the shapes of the scenarios' quiet rules. None alerts.
func (l *loaded) drawRules(count int, limits string) (texts []string) {
	dice := rand.New(rand.NewPCG(1, 1))
	kinds := slices.DeleteFunc(slices.Clone(l.model.Catalog().Kinds), func(k catalog.Kind) bool { return k.Class != catalog.Analog })
	for i := range count {
		kind, window := &kinds[i%len(kinds)], []string{"5s", "10s", "10s", "30s", "1 min"}[dice.IntN(5)]
		mean, shape := "rolling mean "+window+" | ", dice.IntN(8)
		steps := []string{mean, mean, "group by turbine | " + mean, "only while producing | " + mean, "", "", "rolling max " + window + " | ", "group by turbine | take highest | "}[shape]
		values, highest := l.extremes(kind)
		if shape >= 4 {
			highest = values.High
		}
		test := map[string]string{
			"far":    fmt.Sprintf("above %f", 2*kind.Max),
			"near":   fmt.Sprintf("above %f", highest+(values.High-values.Low)/50+0.01),
			"beyond": fmt.Sprintf("above %f for 20 min", values.Low-1),
			"awake":  fmt.Sprintf("between %f and %f", 2*kind.Max, 3*kind.Max),
		}[limits]
		texts = append(texts, fmt.Sprintf("read %s | %salert if %s", kind.Name, steps, test))
	}
	return texts
}

// measure runs some rules for two minutes, and returns what they take in the next, and their estimate.
func (l *loaded) measure(texts []string) (took, estimate stage.Load) {
	cat, before := l.model.Catalog(), heapBytes()
	config := edgetest.ConfigOf(2, cat, texts...)
	l.Apply(state.Command{Config: config})
	ctx, cancel := context.WithCancel(l.t.Context())
	runner, table := NewRunner(ctx, "a", l), l.Table("a")
	var work sync.WaitGroup
	work.Go(runner.Run)
	defer runner.Wait()
	defer work.Wait()
	defer cancel()
	l.Read(func(s *state.State) { runner.Place(s, table) })
	l.groups = slices.DeleteFunc(l.groups, func(g sample.Group) bool { return table.Readers[g] == nil })

	l.play(runner, 2*sample.Minute)
	took.Bytes = heapBytes() - before
	began := processorTime()
	l.play(runner, sample.Minute)
	took.Cores = (processorTime() - began).Minutes()
	var wanted, shared float64
	for i := range config.Rules {
		c := &config.Rules[i].Plan.Condition
		estimate, wanted = estimate.Plus(stage.Estimate(c, cat, 1)), wanted+stage.TapeWanted(c, cat, 1)
	}
	for _, g := range l.groups {
		estimate, shared = estimate.Plus(stage.Channel(table.Rate(g))), shared+stage.SharedTapeBytes(cat.Kinds[g.Kind].Count, table.Rate(g))
	}
	estimate.Bytes += min(wanted, shared)
	if l.want(); runner.Lag() > 2*second {
		l.t.Errorf("it is %v s behind", runner.Lag().Seconds())
	}
	return took, estimate
}

func (l *loaded) play(runner *Runner, length sample.Time) {
	for range length / plan.Tick {
		time.Sleep(time.Duration(plan.Tick))
		l.mu.Lock()
		span := sample.Span{From: l.through, To: sample.Now()}
		l.through = span.To
		l.mu.Unlock()
		for _, g := range l.groups {
			runner.Push("a", source.Push{Group: g, Stretch: l.stretchOf(g, span)})
		}
	}
	synctest.Wait()
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Its time is left to TestCost, since that depends on the machine.
func TestRulesWithWindowsAndTapesTakeTheMemoryThatAdmissionAllowsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLoaded(t, 1)
		if took, estimate := l.measure(l.drawRules(50, "beyond")); took.Bytes > estimate.Bytes || took.Bytes < estimate.Bytes/3 {
			t.Errorf("they take %.0f bytes, of an estimated %.0f", took.Bytes, estimate.Bytes)
		}
	})
}

// With -cost 620 it has one edge's share of the scenario "rules", and prints the table of journal/evaluator.md.
// It is no benchmark only because those can't run in virtual time.
func TestCost(t *testing.T) {
	if *costRules == 0 {
		t.Skip("it needs -cost")
	}
	for _, limits := range []string{"far", "near", "beyond", "awake"} {
		t.Run(limits, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newLoaded(t, 9)
				took, estimate := l.measure(l.drawRules(*costRules, limits))
				t.Logf("%.4f cores and %.0f MiB, of an estimated %.4f and %.0f", took.Cores, took.Bytes/(1<<20), estimate.Cores, estimate.Bytes/(1<<20))
				if took.Cores > estimate.Cores || took.Bytes > estimate.Bytes {
					t.Error("that is more than admission allows for")
				}
			})
		})
	}
}
