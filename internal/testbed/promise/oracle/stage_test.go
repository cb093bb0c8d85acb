package oracle_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
)

// wander gives small whole numbers at an interval, with gaps, bad samples and bursts of change.
func wander(rng *rand.Rand, span sample.Span, interval sample.Time) (points []oracle.Point) {
	value, restless := 1.0, false
	for t := span.From + interval; t <= span.To; t += interval {
		restless = restless != (rng.IntN(60) == 0)
		if rng.IntN(30) == 0 || restless && rng.IntN(2) == 0 {
			value = float64(rng.IntN(5))
		}
		switch rng.IntN(200) {
		case 0:
			t += interval * sample.Time(rng.IntN(400))
		case 1:
			points = append(points, oracle.Point{Time: t, Value: math.NaN()})
		default:
			points = append(points, oracle.Point{Time: t, Value: value})
		}
	}
	return points
}

func TestTheStagesAgreeOnCodesCountersAndSlowTurbines(t *testing.T) {
	const start = 1_800_000_000 * sample.Second
	span := sample.Span{From: start, To: start + 10*sample.Minute}
	for _, text := range []string{
		"read turbine state | alert if it is not 1",
		"read turbine state | warn if it is one of 2 or 3 for 1s | critical if it is faulted",
		"read turbine state | warn if it changes | clear after 2s",
		"read turbine state | alert if bit 1 changes 3 times in 20.05s",
		"read turbine state | alert if between 2 and 3 for 15s",
		"read oil particle count | change over 4s | alert if outside 0.5 to 3",
	} {
		for _, interval := range []sample.Time{500 * sample.Millisecond, 10 * sample.Second} {
			cat := catalog.Reference(1, 2)
			cat.Farms[0].Turbines[0].Hz = 1 / interval.Seconds()
			c := &lang.Check(text, cat, nil).Plan.Condition
			raised := 0
			for seed := range uint64(10) {
				points := wander(rand.New(rand.NewPCG(seed, 3)), span, interval)
				task := stage.New(c, cat, 1, stage.Partition{Turbine: 1}, span.From)
				feed(task, 1, c.Read[0].Kind, interval, points)
				got, want := raisedBy(task, span), expected(c, cat, span, map[int][]oracle.Point{1: points})
				if raised += len(got); !slices.Equal(got, want) {
					t.Errorf("%s, every %v, seed %d:\n stage %q\noracle %q", text, interval, seed, got, want)
				}
			}
			if raised == 0 {
				t.Errorf("%s, every %v: nothing was raised", text, interval)
			}
		}
	}
}

func TestTheStagesAgreeOnMergesWhoseMembersComeAndGo(t *testing.T) {
	const start, interval, turbines = 1_800_000_000 * sample.Second, 500 * sample.Millisecond, 4
	span := sample.Span{From: start, To: start + 10*sample.Minute}
	cat := catalog.Reference(1, turbines)
	for i := range turbines {
		cat.Farms[0].Turbines[i].Hz = 1 / interval.Seconds()
	}
	for _, rest := range []string{
		"take average | alert if above 2.6 | clear after 3s",
		"rolling mean 2s | warn if above 2.3 | critical if above 3.2",
		"take highest | alert if below 2.5 | clear after 2s",
		"take lowest | alert if outside 0.5 to 1.5 for 1s",
		"take spread | rolling mean 2s | alert if below 1.2",
		"rolling max 2s | alert if below 2.5",
		"take highest | change over 3s | alert if outside -1.5 to 1.5 | clear after 2s",
		"take lowest | rolling mean 1s | rate of change over 2s | alert if above 0.6 kW/s",
	} {
		rule := lang.Check("read power | group by farm | "+rest, cat, nil)
		if rule.Plan == nil {
			t.Fatal(rule.Message)
		}
		c, raised := &rule.Plan.Condition, 0
		for seed := range uint64(10) {
			task, sent := stage.New(c, cat, 1, stage.Partition{}, span.From), map[int][]oracle.Point{}
			for turbine := 1; turbine <= turbines; turbine++ {
				sent[turbine] = wander(rand.New(rand.NewPCG(seed, uint64(turbine))), span, interval)
				feed(task, turbine, c.Read[0].Kind, interval, sent[turbine])
			}
			got, want := raisedBy(task, span), expected(c, cat, span, sent)
			if raised += len(got); !slices.Equal(got, want) {
				t.Errorf("%s, seed %d:\n stage %q\noracle %q", rest, seed, got, want)
			}
		}
		if raised == 0 {
			t.Errorf("%s: nothing was raised", rest)
		}
	}
}

func feed(task *stage.Task, turbine int, kind sample.KindID, interval sample.Time, points []oracle.Point) {
	for _, p := range points {
		value := binary.LittleEndian.AppendUint64(nil, math.Float64bits(p.Value))
		task.Feed(turbine, &sample.Run{Kind: kind, Sensors: 1, Count: 1, Start: p.Time, Step: interval, Wide: true, Values: value})
	}
}

func describe(since sample.Time, severity plan.Severity, value float64) string {
	return fmt.Sprintf("%v %v %.6f", since.Seconds(), severity, value)
}

func raisedBy(task *stage.Task, span sample.Span) (alerts []string) {
	for _, e := range task.Advance(span.To, nil) {
		if e.Type == stage.Raised {
			alerts = append(alerts, describe(e.Time-span.From, e.Severity, e.Value))
		}
	}
	return alerts
}

// expected lists the oracle's alerts over the samples of one sensor on each of some turbines.
func expected(c *plan.Condition, cat *catalog.Catalog, span sample.Span, sent map[int][]oracle.Point) (alerts []string) {
	run := &oracle.Run{Rule: &oracle.Rule{Condition: c, Catalog: cat, Farm: cat.Farm(1)}, Span: span}
	run.Read = func(step int, key api.Key) []oracle.Point {
		if step > 0 {
			return run.Outputs(step, key, span)
		}
		return sent[key.Turbine]
	}
	for _, a := range run.Alerts(api.Key{}) {
		alerts = append(alerts, describe(a.Time-span.From, a.Severity, a.Value))
	}
	return alerts
}
