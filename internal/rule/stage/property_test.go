package stage_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

var seeds = flag.Int("seeds", 60, "how many random rules TestRandomRules tries")

// farmRun is all of a rule's tasks, run over a world.
type farmRun struct {
	c      *plan.Condition
	w      *world
	tasks  map[stage.Partition]*stage.Task
	events map[plan.Key][]stage.Event
}

// play runs the tasks from a time. rng chops the input into batches, feeds groups
// in any order and ahead by any amount, and advances in uneven steps.
func play(rng *rand.Rand, c *plan.Condition, w *world, from sample.Time, prepare func(*stage.Task)) *farmRun {
	f := &farmRun{c, w, map[stage.Partition]*stage.Task{}, map[plan.Key][]stage.Event{}}
	for _, p := range stage.Partitions(c, w.cat, 1) {
		task := stage.New(c, w.cat, 1, p, from)
		f.tasks[p] = task
		prepare(task)
		groups, fed, skips := task.Inputs(), map[sample.Group]sample.Time{}, slices.Clone(w.skips)
		longest := oneOf(rng, 150*ms, 3*second, 100*second)
		for now := from; now < w.span.To; {
			now = min(w.span.To, oneOf(rng, nextTick(now), now+1+sample.Time(rng.Int64N(int64(longest)))))
			rng.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
			for _, g := range groups {
				if fed[g] < now {
					span := sample.Span{From: max(from, fed[g]), To: now + oneOf(rng, 0, 0, longest)}
					for _, r := range w.runs(rng, g, span) {
						task.Feed(g.Turbine, &r)
					}
					fed[g] = span.To
				}
			}
			for i := range skips {
				if s := &skips[i]; !s.Span.Empty() && s.Span.From < now {
					part := *s
					part.Span.To = oneOf(rng, s.Span.To, min(now, s.Span.To))
					task.Skip(part)
					s.Span.From = part.Span.To
				}
			}
			for _, e := range task.Advance(now, nil) {
				f.events[e.Key] = append(f.events[e.Key], e)
			}
		}
	}
	return f
}

func (f *farmRun) outputs(key plan.Key, step int, span sample.Span) []stage.Stream {
	return f.tasks[stage.PartitionOf(f.c, f.w.cat, key)].Outputs(key, step, span)
}

func keepAll(task *stage.Task) { task.Keep(0) }

func TestRandomRules(t *testing.T) { tryRandomRules(t, *seeds, randomCondition) }

func TestRandomRulesOnTheChangeOfAMerge(t *testing.T) {
	tryRandomRules(t, *seeds/2, randomChangeOfAMerge)
}

func tryRandomRules(t *testing.T, seeds int, draw func(*rand.Rand) *plan.Condition, onceFailed ...int) {
	onceFailed = append(onceFailed, 135)
	for seed := range max(seeds, slices.Max(onceFailed)+1) {
		if seed >= seeds && !slices.Contains(onceFailed, seed) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(uint64(seed), 1))
			c := draw(rng)
			t.Logf("%+v", *c)
			w := randomWorld(rng, smallFleet(), c, c.WarmUp()+40*second)
			ref, live := newReference(w, c), play(rng, c, w, w.span.From, keepAll)
			var keys []plan.Key
			for _, key := range ref.keys(len(c.Steps)) {
				if key = ref.widen(key, c.Tests[0].Group); !slices.Contains(keys, key) {
					keys = append(keys, key)
				}
			}
			tested := checkSteps(t, rng, ref, live, keys)
			for _, key := range keys {
				sameEvents(t, "against the reference", live.events[key], ref.events(key, tested))
			}
			forgetful := play(rng, c, w, w.span.From, (*stage.Task).KeepNothing)
			for _, key := range keys {
				sameEvents(t, "passing over steady time", forgetful.events[key], live.events[key])
			}
			checkRestart(t, rng, live, keys)
			checkRecompute(t, rng, live, oneOf(rng, keys...))
			checkRerun(t, rng, live, keys)
		})
	}
}

func sameEvents(t *testing.T, what string, got, want []stage.Event) {
	t.Helper()
	i := 0
	for i < len(got) && i < len(want) && sameEvent(got[i], want[i]) {
		i++
	}
	if len(got) > i || len(want) > i {
		t.Fatalf("%s, event %d:\n got %+v\nwant %+v", what, i, got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
	}
}

// sameEvent passes over Restless, which is a bound that depends on where a task started, and what the reference lacks.
func sameEvent(a, b stage.Event) bool {
	a.Restless, a.Sampled, a.Since, a.Heard = b.Restless, b.Sampled, b.Since, b.Heard
	return reflect.DeepEqual(a, b)
}

// checkSteps holds each step to the reference, given the step before, and returns the last one's outputs.
func checkSteps(t *testing.T, rng *rand.Rand, ref *reference, live *farmRun, keys []plan.Key) map[plan.Key][]sample.Point {
	in, earlier := ref.raw, map[plan.Key]*operands{}
	for step := range ref.c.Steps {
		ref.inputs = append(ref.inputs, in)
		s, out, current := &ref.c.Steps[step], map[plan.Key][]sample.Point{}, map[plan.Key]*operands{}
		for _, key := range keys {
			for _, stream := range live.outputs(key, step, ref.span) {
				out[stream.Key] = stream.Points
			}
		}
		for _, key := range ref.keys(step + 1) {
			points := out[key]
			period := points[1].Time - points[0].Time
			o, inputs := ref.operands(step, key, in, period), stage.Consumed(ref.c, ref.cat, 1, step, key)
			current[key] = o
			for i, p := range points {
				if p.Time != (ref.span.From/period+1+sample.Time(i))*period || p.Seq != uint64(p.Time/period) || math.IsNaN(p.Value) != (p.Quality == sample.Bad) {
					t.Fatalf("step %d of %v: point %d is %+v", step, key, i, p)
				}
				if rng.IntN(len(points)) > 300 {
					continue
				}
				want := ref.value(s, key, o, p.Time)
				if !ref.ready(step, key, o, p.Time) {
					want = nan
				}
				want = ref.likeForLike(step, earlier[key], p.Time, want)
				if !agree(s, p.Value, want) {
					t.Fatalf("step %d of %v at %d: got %v, want %v", step, key, p.Time, p.Value, want)
				}
				got := ref.value(s, key, consumedOnly(o, inputs, p.Time), p.Time)
				got = ref.likeForLike(step, consumedOnly(earlier[key], inputs, p.Time), p.Time, got)
				if good(p) && !agree(s, p.Value, got) {
					t.Fatalf("step %d of %v at %d: its consumed ranges give %v, not %v", step, key, p.Time, got, p.Value)
				}
			}
		}
		ref.shade(step, in, out)
		in, earlier = out, current
	}
	ref.inputs = append(ref.inputs, in)
	return in
}

func consumedOnly(o *operands, inputs []stage.Input, t sample.Time) *operands {
	if o == nil {
		return nil
	}
	out := *o
	out.in, out.raw = map[plan.Key][]sample.Point{}, map[plan.Key][]sample.Point{}
	for _, in := range inputs {
		switch in.Role {
		case stage.Value, stage.Peer:
			if in.Step == o.step-1 {
				out.in[in.Key] = in.Range(o.in[in.Key], t)
			}
		case stage.Partner:
			out.raw[in.Key] = in.Range(o.raw[in.Key], t)
		}
	}
	return &out
}

func agree(s *plan.Step, a, b float64) bool {
	return math.IsNaN(a) && math.IsNaN(b) || math.Abs(less(s, a, b)) < 1e-5+1e-9*math.Abs(b)
}

// checkRestart starts new tasks WarmUp before a random time, on other batches.
func checkRestart(t *testing.T, rng *rand.Rand, live *farmRun, keys []plan.Key) {
	c, w := live.c, live.w
	for range 3 {
		from := w.span.From + oneOf(rng, 0, sample.Time(rng.Int64N(int64(35*second))))
		since, want := from+c.WarmUp(), map[plan.Key][]stage.Event{}
		var episodes []stage.Episode
		for _, key := range keys {
			want[key] = live.events[key]
			known, episode := since+oneOf(rng, 0, 5*second), stage.Episode{Key: key}
			for len(want[key]) > 0 && want[key][0].Time <= known {
				e := want[key][0]
				episode.Severity, episode.Time, episode.Missing = e.Severity, e.Time, e.Missing
				episode.Unchecked, episode.Waits = e.Type == stage.Unchecked, e.Type == stage.Unchecked
				if e.Type == stage.Cleared {
					episode.Severity, episode.Codes = 0, nil
				}
				if e.Type == stage.Raised {
					episode.Value, episode.Codes = e.Value, append(episode.Codes, stage.Code{Value: e.Value, Givers: e.Givers})
				}
				want[key] = want[key][1:]
			}
			episodes = append(episodes, episode)
		}
		again := play(rng, c, w, from, func(task *stage.Task) { task.Resume(since, episodes) })
		for _, key := range keys {
			sameEvents(t, "after a restart", again.events[key], want[key])
			// With no Keep, it still has the window of an alert at its last moment.
			window := sample.Span{From: max(from+c.LookBack(), plan.Window(w.span.To).From), To: w.span.To}
			for step := range c.Steps {
				if span := stage.Span(c, step, window); stage.Sum(again.outputs(key, step, span)) != stage.Sum(live.outputs(key, step, span)) {
					t.Fatalf("step %d of %v has other outputs after a restart", step, key)
				}
			}
		}
	}
}

func checkRecompute(t *testing.T, rng *rand.Rand, live *farmRun, key plan.Key) {
	c, w := live.c, live.w
	for range 3 {
		window := plan.Window(w.span.From + sample.Time(rng.Int64N(int64(w.span.Len())))).Clip(sample.Span{To: w.span.To})
		causes := c.Causes(w.cat, 1, key, window, w.span.From)
		read := func(g sample.Group) (data []byte) {
			if !slices.Contains(causes.Groups(w.cat), g) {
				t.Fatalf("Recompute read %v, which is not a cause of %v", g, key)
			}
			for _, r := range w.runs(rng, g, causes.Span) {
				data = r.Append(data)
			}
			return data
		}
		for step, got := range stage.Recompute(c, w.cat, 1, key, window, w.span.From, read, w.skips) {
			if want := live.outputs(key, step, stage.Span(c, step, window)); len(got) == 0 || stage.Sum(got) != stage.Sum(want) {
				t.Fatalf("step %d of %v over %v is recomputed with other bits", step, key, window)
			}
		}
	}
}
