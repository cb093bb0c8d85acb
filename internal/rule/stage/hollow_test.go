package stage_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// quietWorld is a random one in which, between bursts of trouble, all sensors are good and near zero.
func quietWorld(rng *rand.Rand, c *plan.Condition) *world {
	cycle := 2*c.WarmUp() + 15*second
	w := randomWorld(rng, smallFleet(), c, 3*cycle)
	w.skips = nil
	burst, jitter := oneOf(rng, second, 4*second, 12*second), oneOf(rng, 1, 30*ms)
	isQuiet := func(p sample.Point) bool { return (p.Time-w.span.From)%cycle < cycle-burst }
	for _, key := range slices.SortedFunc(maps.Keys(w.points), func(a, b plan.Key) int {
		return (a.Turbine-b.Turbine)*1000 + (int(a.Kind)-int(b.Kind))*10 + a.Sensor - b.Sensor
	}) {
		points, kind := slices.DeleteFunc(w.points[key], isQuiet), &w.cat.Kinds[key.Kind]
		level, noise := oneOf(rng, 0.0, 1, 1), oneOf(rng, 0, 0, 0.1)
		if kind.OnChange || key.Kind == state {
			noise = 0
		}
		for t := w.span.From; t < w.span.To; t += sample.Time(float64(second) / kind.Hz) {
			p := sample.Point{Time: t + sample.Time(rng.Int64N(int64(jitter))), Value: float64(float32(level + noise*rng.NormFloat64()))}
			if kind.OnChange {
				p.Quality = sample.Restated
			}
			if isQuiet(p) {
				points = append(points, p)
			}
		}
		slices.SortFunc(points, func(a, b sample.Point) int { return int(a.Time - b.Time) })
		w.points[key] = points
	}
	return w
}

// napper runs a task as a farm does, beside one that never rests.
type napper struct {
	*testing.T
	rng        *rand.Rand
	c          *plan.Condition
	w          *world
	partition  stage.Partition
	task, twin *stage.Task
	isHollow   bool
	// It has come to now, and its stages to fed.
	now, fed sample.Time
	counts   map[string]int
}

func (n *napper) advance(task *stage.Task, span sample.Span) []stage.Event {
	for _, g := range task.Inputs() {
		for _, r := range n.w.runs(n.rng, g, span) {
			task.Feed(g.Turbine, &r)
		}
	}
	return task.Advance(span.To, nil)
}

func (n *napper) run() {
	calm, surveys := n.task.Calm(), map[sample.Group]*stage.Survey{}
	type past struct {
		to sample.Time
		stage.Range
	}
	ranges := map[sample.Group][]past{}
	for n.now < n.w.span.To {
		span := sample.Span{From: n.now, To: min(n.w.span.To, n.now+1+sample.Time(n.rng.Int64N(int64(2*second))))}
		isCalm, isEven := n.task.IsIdle(), true
		for _, g := range n.task.Inputs() {
			if surveys[g] == nil {
				surveys[g] = new(stage.NewSurvey(n.w.cat.Kinds[g.Kind].Count, n.now))
			}
			var runs []byte
			for _, r := range n.w.runs(n.rng, g, span) {
				runs = r.Append(runs)
			}
			ranges[g] = append(slices.DeleteFunc(ranges[g], func(p past) bool { return p.to <= n.now-stage.Settling(n.c) }), past{span.To, surveys[g].Take(runs, span.To)})
			seen := stage.NoValues()
			for _, p := range ranges[g] {
				seen = seen.Hull(p.Range)
			}
			if n.isHollow { // What it has once rested on still counts.
				ranges[g][len(ranges[g])-1].Range = seen
			}
			tests, gates := n.task.Uses(g)
			isCalm = isCalm && (!tests || calm.Holds(seen))
			isEven = isEven && surveys[g].Uneven <= n.fed-stage.Settling(n.c) && (!gates || surveys[g].Changed <= n.fed-stage.Settling(n.c))
		}
		n.step(span, isCalm, isEven)
	}
}

func (n *napper) step(span sample.Span, isCalm, isEven bool) {
	var got []stage.Event
	if isAsleep := n.isHollow && isCalm && isEven; !isAsleep {
		n.wake(isCalm)
		got, n.fed = n.advance(n.task, span), span.To
	}
	n.now = span.To
	if want := n.advance(n.twin, span); !reflect.DeepEqual(got, want) {
		n.Fatalf("in %v:\n got %+v\nwant %+v", span, got, want)
	}
	_, blind := n.task.Coverage()
	if _, want := n.twin.Coverage(); !reflect.DeepEqual(blind, want) {
		n.Fatalf("at %d it is blind to %v, want %v", n.now, blind, want)
	}
	for _, e := range got {
		n.counts["events"]++
		for step := range n.c.Steps {
			window := stage.Span(n.c, step, sample.Span{From: plan.Window(e.Time).From, To: e.Time})
			if e.Type == stage.Raised && stage.Sum(n.task.Outputs(e.Key, step, window)) != stage.Sum(n.twin.Outputs(e.Key, step, window)) {
				n.Fatalf("step %d has other bits before %+v", step, e)
			}
		}
	}
}

func (n *napper) wake(isCalm bool) {
	if n.fed < n.now {
		from := max(n.fed, n.now-plan.Stale)
		n.task.Leap(from)
		n.advance(n.task, sample.Span{From: from, To: n.now})
		n.counts["leaps"]++
	}
	if isCalm && !n.isHollow {
		n.task.Hollow()
	}
	if !isCalm && n.isHollow && len(n.c.Steps) > 0 {
		from := max(n.w.span.From, n.now-n.task.Refill(0))
		whole := stage.New(n.c, n.w.cat, 1, n.partition, from)
		whole.Resume(n.now, nil)
		whole.Keep(from)
		n.advance(whole, sample.Span{From: from, To: n.now})
		whole.Succeed(n.task)
		n.task = whole
		n.counts["refills"]++
	}
	n.isHollow = isCalm
}

func TestATaskThatRestsGivesTheSameEventsCoverageAndBits(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(uint64(seed), 2))
			c := restfulCondition(rng)
			t.Logf("%+v", *c)
			w := quietWorld(rng, c)
			for _, p := range stage.Partitions(c, w.cat, 1) {
				n := napper{T: t, rng: rng, c: c, w: w, partition: p, now: w.span.From, fed: w.span.From, counts: counts}
				n.task, n.twin = stage.New(c, w.cat, 1, p, n.now), stage.New(c, w.cat, 1, p, n.now)
				n.task.Keep(0)
				if n.twin.Keep(0); n.task.Calm() != nil {
					n.run()
				}
			}
		})
	}
	if t.Log(counts); min(counts["leaps"], counts["refills"], counts["events"]) < *seeds {
		t.Errorf("too little has happened: %v", counts)
	}
}

// restfulCondition draws rules until one can rest.
func restfulCondition(rng *rand.Rand) *plan.Condition {
	for cat := smallFleet(); ; {
		c := oneOf(rng, randomCondition, randomCondition, randomWithin)(rng)
		for i := range c.Tests {
			c.Tests[i].Low, c.Tests[i].High = c.Tests[i].Low-1.2, c.Tests[i].High+1.2
		}
		if c.Clear.Limit = 1.25; c.Clear.Check == plan.Above {
			c.Clear.Limit = -1.25
		}
		isWanted := len(c.Steps) > 0 || rng.IntN(3) == 0
		if isWanted && stage.New(c, cat, 1, stage.Partitions(c, cat, 1)[0], epoch).Calm() != nil {
			return c
		}
	}
}

func TestASurveyLeavesOutWhatIsNotANumber(t *testing.T) {
	for _, odd := range []float64{math.NaN(), -math.NaN(), math.Inf(1), math.Inf(-1), 2} {
		run := makeRun(temp, 0, [][]sample.Point{{{Time: epoch + ms, Value: -3}, {Time: epoch + 2*ms, Value: odd}, {Time: epoch + 3*ms, Value: 7}}}, 0, 3)
		s := stage.NewSurvey(1, epoch)
		if got := s.Take(run.Append(nil), epoch+second); got != (stage.Range{Low: -3, High: 7}) || (s.Uneven == epoch) != (odd == 2) {
			t.Errorf("with %v, the range is %v, and it was last uneven at %d", odd, got, s.Uneven)
		}
	}
}

func TestTheRangeOfWideValuesLeavesOutWhatIsNotANumber(t *testing.T) {
	for _, odd := range []float64{math.NaN(), -math.NaN(), math.Inf(1), math.Inf(-1), 0.3, -0.1} {
		run := sample.Run{Sensors: 1, Count: 4, Step: ms, Wide: true, Values: sample.AppendValues(nil, []float64{-0.2, odd, 7.1, -3.3}, true)}
		if got := stage.RangeOf(run.Append(nil)); got != (stage.Range{Low: -3.3, High: 7.1}) {
			t.Errorf("with %v, the range is %v", odd, got)
		}
	}
}
