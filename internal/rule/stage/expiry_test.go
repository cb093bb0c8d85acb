package stage_test

import (
	"math/rand/v2"
	"slices"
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
			task.ExpireAfter(c.after, 0)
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

// reported returns a value that is 0, and changes to the other of 0 and 1 at some milliseconds. It is restated at each whole second.
func reported(changes ...sample.Time) []sample.Point {
	points := []sample.Point{{Time: epoch + milli}}
	for ms, last := sample.Time(2), points[0]; ms <= 8000; ms++ {
		if slices.Contains(changes, ms) {
			last = sample.Point{Time: epoch + ms*milli, Value: 1 - last.Value}
			points = append(points, last)
		} else if ms%1000 == 0 {
			points = append(points, column.Restate(last, epoch+ms*milli))
		}
	}
	return points
}

func TestAValueThatReportsOnChangeIsTestedAsItsGateOpensAndAsItClears(t *testing.T) {
	on := plan.Test{Severity: plan.Warn, Check: plan.Is, Match: &plan.Gate{In: []float64{1}}}
	changes := plan.Test{Severity: plan.Warn, Check: plan.Changes, Match: &plan.Gate{}}
	held := on
	held.For = 2 * second
	for name, c := range map[string]struct {
		test           plan.Test
		clear, upgrade sample.Time
		value, gate    []sample.Point
		want           []sample.Time
	}{
		"a short gate":            {on, second, 0, reported(500), reported(2100, 2700), []sample.Time{2100}},
		"a hold from the opening": {held, second, 0, reported(500), reported(2100, 4900), []sample.Time{4100}},
		"a change just after it":  {changes, second, 0, reported(2400), reported(2100), []sample.Time{2400}},
		"a change just before it": {changes, second, 0, reported(2050), reported(2100), nil},
		"before the farm had 0.5": {on, second, epoch + 5*second, reported(500), reported(2100, 2700), nil},
		"back after the clear":    {on, second, 0, reported(500, 2100, 3900), nil, []sample.Time{500, 3900}},
		"back within it":          {on, second, 0, reported(500, 2100, 3050), nil, []sample.Time{500}},
		"slower than chatter":     {on, 0, 0, reported(1100, 1200, 1900), nil, []sample.Time{1100, 1900}},
		"chatter":                 {on, 0, 0, reported(1100, 1200, 1450), nil, []sample.Time{1100}},
	} {
		cond := &plan.Condition{Read: []plan.Sensors{{Kind: setpoint, Only: []int{0}}}, Tests: []plan.Test{c.test}, Clear: plan.Clear{For: c.clear}}
		if c.gate != nil {
			cond.While = []plan.Gate{{Sensors: []plan.Sensors{{Kind: setpoint, Only: []int{1}}}, In: []float64{1}}}
		}
		cat := smallFleet()
		cat.Kinds[setpoint].Count = 2
		task := stage.New(cond, cat, 1, stage.Partition{Turbine: 1}, epoch)
		task.ExpireAfter(0, c.upgrade)
		for sensor, points := range [][]sample.Point{c.value, c.gate} {
			for i := range points {
				task.Feed(1, new(makeRun(setpoint, sensor, [][]sample.Point{points}, i, i+1)))
			}
		}
		var got []sample.Time
		for _, e := range task.Advance(epoch+8*second, nil) {
			if e.Type == stage.Raised {
				got = append(got, (e.Time-epoch)/milli)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s raises alerts at %d ms, want %d", name, got, c.want)
		}
	}
}
