package stage_test

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
)

const milli = sample.Millisecond

func TestAForOnAValueThatReportsOnChangeRunsOutBetweenRestatements(t *testing.T) {
	above := plan.Test{Severity: plan.Warn, Check: plan.Above, High: 0.5, For: second}
	is := plan.Test{Severity: plan.Warn, Check: plan.Is, Match: &plan.Gate{In: []float64{1}}, For: second}
	long := above
	long.For = 2600 * milli
	off, on := sample.Point{Time: epoch + 100*milli}, sample.Point{Time: epoch + 200*milli, Value: 1}
	pulse := func(end sample.Time) []sample.Point {
		return []sample.Point{off, on, column.Restate(on, epoch+second), {Time: epoch + end}}
	}
	for name, c := range map[string]struct {
		test   plan.Test
		points []sample.Point
		after  sample.Time
		want   []string
	}{
		"a limit":                 {above, pulse(1201 * milli), 0, []string{"1.2 raised warn"}},
		"a code":                  {is, pulse(1900 * milli), 0, []string{"1.2 raised warn"}},
		"a code that stays":       {is, append(pulse(0)[:3], column.Restate(on, epoch+2*second)), 0, []string{"1.2 raised warn"}},
		"too short":               {above, pulse(1200 * milli), 0, nil},
		"no longer restated":      {long, pulse(0)[:3], 0, nil},
		"before the farm had 0.3": {above, pulse(1900 * milli), epoch + 5*second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			cond := &plan.Condition{Read: []plan.Sensors{{Kind: setpoint, Only: []int{0}}}, Tests: []plan.Test{c.test}, Clear: plan.Clear{For: 10 * second}}
			task := stage.New(cond, smallFleet(), 1, stage.Partition{Turbine: 1}, epoch)
			task.ExpireAfter(c.after)
			task.Feed(1, new(makeRun(setpoint, 0, [][]sample.Point{c.points}, 0, len(c.points))))
			wantEvents(t, task.Advance(epoch+8*second, nil), c.want...)
		})
	}
}

func TestRandomRulesThatHoldAValueWhichReportsOnChange(t *testing.T) {
	tryRandomRules(t, *seeds/4, func(rng *rand.Rand) *plan.Condition {
		for {
			c := randomCondition(rng)
			if len(c.Steps) == 0 && c.Read[0].Kind == setpoint && c.Tests[0].HasLimit() && c.Tests[0].Times == 0 {
				c.Tests[0].For = sample.Time(1+rng.IntN(3000)) * milli
				return c
			}
		}
	})
}
