package stage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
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
