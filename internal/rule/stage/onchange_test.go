package stage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

const switchingFor = 20 * second

// randomSwitch returns one signal twice: reported on change, with a restatement each second at any phase, and sampled each millisecond.
func randomSwitch(rng *rand.Rand) (reported, sampled []sample.Point) {
	last, phase, lasts := sample.Point{Value: -1}, sample.Time(rng.IntN(1000))*milli, oneOf(rng, 300, 1500, 4000)
	for at := epoch + milli; at <= epoch+switchingFor; at += milli {
		if v := float64(rng.IntN(3)); last.Value < 0 || v != last.Value && rng.IntN(lasts) == 0 {
			last = sample.Point{Time: at, Value: v}
			reported = append(reported, last)
		} else if at%second == phase {
			reported = append(reported, column.Restate(last, at))
		}
		sampled = append(sampled, sample.Point{Time: at, Value: last.Value})
	}
	return reported, sampled
}

func randomRuleOnSwitches(rng *rand.Rand) *plan.Condition {
	test := oneOf(rng, plan.Test{Check: plan.Above, High: 1.5}, plan.Test{Check: plan.Below, Low: 0.5}, plan.Test{Check: plan.Outside, Low: 0.5, High: 1.5},
		plan.Test{Check: plan.Is, Match: &plan.Gate{In: []float64{1, 2}}}, plan.Test{Check: plan.Changes, Match: &plan.Gate{}})
	test.Severity, test.Group = plan.Warn, oneOf(rng, "", plan.Turbine)
	if rng.IntN(4) == 0 {
		test.Times, test.Within = 2, 2300*ms-1 // It then runs out at a sample.
	} else if test.Check != plan.Changes {
		test.For = oneOf(rng, 0, 150*ms, 1250*ms)
	}
	c := &plan.Condition{Read: []plan.Sensors{{Kind: setpoint, Only: []int{0, 1}}}, Tests: []plan.Test{test}, Clear: plan.Clear{For: oneOf(rng, 0, 250*ms, 1100*ms)}}
	if test.Match == nil && rng.IntN(4) == 0 {
		c.Steps = []plan.Step{{Op: plan.Change, Window: 700 * ms}}
	}
	if gate := oneOf(rng, nil, nil, &plan.Gate{}, &plan.Gate{For: 450 * ms}, &plan.Gate{Within: 450 * ms}); gate != nil {
		gate.Sensors, gate.In = []plan.Sensors{{Kind: setpoint, Only: []int{2}}}, []float64{1, 2}
		c.While = []plan.Gate{*gate}
	}
	return c
}

func TestAValueThatReportsOnChangeAlertsAsIfItWereSampledFast(t *testing.T) {
	for seed := range *seeds {
		rng := rand.New(rand.NewPCG(uint64(seed), 3))
		c, fast := randomRuleOnSwitches(rng), smallFleet()
		fast.Kinds[setpoint].OnChange, fast.Kinds[setpoint].Hz = false, 1000
		onChange, sampled := stage.New(c, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch), stage.New(c, fast, 1, stage.Partition{Turbine: 1}, epoch)
		for sensor := range 3 {
			reports, samples := randomSwitch(rng)
			sampled.Feed(1, new(makeRun(setpoint, sensor, [][]sample.Point{samples}, 0, len(samples))))
			for i := range reports {
				onChange.Feed(1, new(makeRun(setpoint, sensor, [][]sample.Point{reports}, i, i+1)))
			}
		}
		alertsOf := func(task *stage.Task) (alerts []string) {
			for _, e := range task.Advance(epoch+switchingFor, nil) {
				if e.Type == stage.Raised {
					alerts = append(alerts, fmt.Sprintf("%d=%v@%d", e.Key.Sensor, e.Value, (e.Time-epoch)/milli))
				}
			}
			return alerts
		}
		if got, want := alertsOf(onChange), alertsOf(sampled); !slices.Equal(got, want) {
			t.Errorf("seed %d, %+v:\n got %v\nwant %v", seed, c, got, want)
		}
	}
}
