package stage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// randomCodesOrCounter gives a rule that tests codes, or a band on a counter's change.
func randomCodesOrCounter(rng *rand.Rand) *plan.Condition {
	c := randomCondition(rng)
	c.Read, c.Steps, c.Clear.Check = []plan.Sensors{{Kind: state}}, nil, ""
	counts := rng.IntN(3) == 0
	if counts {
		c.Steps = []plan.Step{{Op: plan.Change, Window: 1300 * ms, Counter: true}}
	}
	for i := range c.Tests {
		test := &c.Tests[i]
		switch {
		case counts:
			test.Check, test.Low = plan.Between, 0.1
		case rng.IntN(3) == 0:
			test.Check, test.For, test.Match = plan.Changes, 0, &plan.Gate{Mask: oneOf[int64](rng, 0, 2)}
		default:
			test.Check, test.Match = plan.Is, oneOf(rng, &plan.Gate{In: []float64{1, 2, 5}}, &plan.Gate{In: []float64{0}, Not: true, Mask: 6})
		}
	}
	return c
}

func TestCodesAndCountersSurviveRestartsAndBatching(t *testing.T) {
	for seed := range *seeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(uint64(seed), 2))
			c := randomCodesOrCounter(rng)
			w := randomWorld(rng, smallFleet(), c, c.WarmUp()+60*second)
			live, forgetful := play(rng, c, w, w.span.From, keepAll), play(rng, c, w, w.span.From, (*stage.Task).KeepNothing)
			ref := newReference(w, c)
			var keys []plan.Key
			for _, key := range ref.keys(len(c.Steps)) {
				if key = ref.widen(key, c.Tests[0].Group); !slices.Contains(keys, key) {
					keys = append(keys, key)
					sameEvents(t, "in other batches", forgetful.events[key], live.events[key])
				}
			}
			checkRestart(t, rng, live, keys)
		})
	}
}

// The first member's code goes on across both gaps, and rings only once.
func TestCodeOfAGroupThatFirstShowsAfterALongGap(t *testing.T) {
	test := plan.Test{Severity: plan.Warn, Check: plan.Is, Match: &plan.Gate{In: []float64{3, 4}}, Group: plan.Turbine}
	cond := &plan.Condition{Read: []plan.Sensors{{Kind: setpoint}}, Tests: []plan.Test{test}, Clear: plan.Clear{Manual: true}}
	task := stage.New(cond, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
	for member, points := range [][]sample.Point{
		{{Time: epoch + second, Value: 4}, {Time: epoch + 179*second, Value: 4}, {Time: epoch + 360*second, Value: 4}},
		{{Time: epoch + second, Value: 0}, {Time: epoch + 180*second, Value: 3}, {Time: epoch + 361*second, Value: 3}},
	} {
		task.Feed(1, new(makeRun(setpoint, member, [][]sample.Point{points}, 0, len(points))))
	}
	wantEvents(t, task.Advance(epoch+362*second, nil), "1 raised warn", "180 raised warn")
}

// The code changes at 2.05 s, and has its next sample at 3.05 s.
func TestAChangeRingsOnlyAtItsOwnTime(t *testing.T) {
	changes := plan.Test{Severity: plan.Critical, Check: plan.Changes, Match: &plan.Gate{}}
	twice := changes
	twice.Times, twice.Within = 2, 60*second
	start := func(values []float64, tests ...plan.Test) *stage.Task {
		cond := &plan.Condition{Read: []plan.Sensors{{Kind: state}}, Tests: tests, Clear: plan.Clear{Manual: true}}
		task := stage.New(cond, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
		var points []sample.Point
		for i, v := range values {
			points = append(points, sample.Point{Time: epoch + sample.Time(i)*second + 50*ms, Value: v})
		}
		task.Feed(1, new(makeRun(state, 0, [][]sample.Point{points}, 0, len(points))))
		return task
	}
	cleared := func(task *stage.Task) []stage.Event {
		events := task.Advance(epoch+2500*ms, nil)
		task.End(events[0].Key, epoch+2500*ms)
		return task.Advance(epoch+4*second, events)
	}
	t.Run("not after a clear", func(t *testing.T) {
		wantEvents(t, cleared(start([]float64{0, 0, 7, 7}, changes)), "2.05 raised critical")
	})
	t.Run("not for a rule that begins after it", func(t *testing.T) {
		task := start([]float64{0, 0, 7, 7}, changes)
		task.Resume(epoch+2500*ms, nil)
		wantEvents(t, task.Advance(epoch+4*second, nil))
	})
	t.Run("the next one counts", func(t *testing.T) {
		wantEvents(t, cleared(start([]float64{0, 1, 7, 8}, twice)), "2.05 raised critical", "3.05 raised critical")
	})
	t.Run("a fault that lasts rings again", func(t *testing.T) {
		is := plan.Test{Severity: plan.Warn, Check: plan.Is, Match: &plan.Gate{In: []float64{7}}}
		wantEvents(t, cleared(start([]float64{0, 0, 7, 7}, is, changes)), "2.05 raised critical", "2.6 raised warn")
	})
}

// Both members show code 4. The second's begins during a long gap, and lasts across another.
func TestTheSameCodeOfAnotherMemberRingsAfterALongGap(t *testing.T) {
	test := plan.Test{Severity: plan.Warn, Check: plan.Is, Match: &plan.Gate{In: []float64{3, 4}}, Group: plan.Turbine}
	cond := &plan.Condition{Read: []plan.Sensors{{Kind: setpoint}}, Tests: []plan.Test{test}, Clear: plan.Clear{Manual: true}}
	for first, want := range map[float64][]string{0: {"1 raised warn", "180 raised warn"}, 4: {"1 raised warn"}} {
		task := stage.New(cond, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
		for member, v := range []float64{4, first} {
			points := []sample.Point{{Time: epoch + second, Value: v}, {Time: epoch + 180*second, Value: 4}, {Time: epoch + 360*second, Value: 4}}
			task.Feed(1, new(makeRun(setpoint, member, [][]sample.Point{points}, 0, len(points))))
		}
		wantEvents(t, task.Advance(epoch+362*second, nil), want...)
	}
}
