package stage_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// eachPush feeds a task a world in random spans. It gives each, with its encoded runs and its events.
func eachPush(rng *rand.Rand, w *world, task *stage.Task, pushed func(sample.Span, map[sample.Group][]byte, []stage.Event)) {
	longest := oneOf(rng, 100*ms, 400*ms, 3*second)
	for now := w.span.From; now < w.span.To; {
		span, runs := sample.Span{From: now, To: min(w.span.To, now+1+sample.Time(rng.Int64N(int64(longest))))}, map[sample.Group][]byte{}
		for _, g := range task.Inputs() {
			for _, r := range w.runs(rng, g, span) {
				task.Feed(g.Turbine, &r)
				runs[g] = r.Append(runs[g])
			}
		}
		pushed(span, runs, task.Advance(span.To, nil))
		now = span.To
	}
}

func TestAGaugeBoundsEveryOutput(t *testing.T) {
	bounded := 0
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(uint64(seed), 3))
		c := restfulCondition(rng)
		for len(c.Steps) != 1 || c.Steps[0].Func == plan.Max || c.Steps[0].Func == plan.Min || c.Steps[0].Func == plan.Peak {
			c = restfulCondition(rng)
		}
		w := oneOf(rng, quietWorld(rng, c), randomWorld(rng, smallFleet(), c, 3*c.WarmUp()))
		w.skips = nil
		task := stage.New(c, w.cat, 1, stage.Partitions(c, w.cat, 1)[0], w.span.From)
		gauges := map[sample.Group]*stage.Gauge{}
		for _, g := range task.Inputs() {
			if scale, _ := task.Scale(g); scale.FollowsAStep() {
				gauges[g] = stage.NewGauge(scale, w.span.From)
			}
		}
		eachPush(rng, w, task, func(span sample.Span, runs map[sample.Group][]byte, _ []stage.Event) {
			bounds, sums := stage.NoValues(), new(stage.Sums)
			for g, gauge := range gauges {
				sums.Take(runs[g], w.cat.Kinds[g.Kind].Count)
				bounds = bounds.Hull(gauge.Take(sums, span))
			}
			for _, v := range task.FirstOutputs(span) {
				if len(gauges) == 0 || math.IsNaN(v) || bounds == stage.AllValues() {
					continue
				}
				if bounded++; v < bounds.Low || v > bounds.High {
					t.Fatalf("seed %d: %v is outside %v in %v, for %+v", seed, v, bounds, span, *c)
				}
			}
		})
	}
	if t.Log(bounded); bounded < 100**seeds {
		t.Errorf("only %d outputs had bounds", bounded)
	}
}

func TestATaskGivesNoEventWhileItIsQuiet(t *testing.T) {
	awaited := 0
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(uint64(seed), 4))
			c := randomCondition(rng)
			w := randomWorld(rng, smallFleet(), c, sample.Minute)
			w.skips = nil
			task := stage.New(c, w.cat, 1, stage.Partitions(c, w.cat, 1)[0], w.span.From)
			var quiet sample.Time
			eachPush(rng, w, task, func(span sample.Span, _ map[sample.Group][]byte, events []stage.Event) {
				if len(events) > 0 && events[0].Time <= quiet {
					t.Fatalf("%+v is before %d, for %+v", events[0], quiet, *c)
				}
				for _, e := range events {
					if e.Time%max(1, task.Spacing()) != 0 {
						t.Fatalf("%+v is between two outputs of %+v", e, *c)
					}
				}
				if len(events) > 0 && quiet > span.From {
					awaited++
				}
				if task.IsIdle() {
					quiet = max(quiet, task.QuietThrough())
				}
			})
		})
	}
	if t.Log(awaited); awaited < *seeds/10 {
		t.Errorf("only %d events ended a quiet time", awaited)
	}
}
