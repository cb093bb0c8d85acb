package oracle_test

import (
	"encoding/binary"
	"flag"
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

var draws = flag.Uint64("seeds", 15, "how many draws of flickering sensors to give each rule")

const (
	flickerStart = 1_800_000_000 * sample.Second
	flickerEvery = 100 * sample.Millisecond
)

// flicker gives samples that are mostly 20, with short faults of 100, gaps and bad spells.
func flicker(rng *rand.Rand, span sample.Span) (points []oracle.Point) {
	value, until := 20.0, span.From
	for t := span.From + sample.Time(1+rng.IntN(100))*sample.Millisecond; t <= span.To; t += flickerEvery {
		if t > until {
			value = 20
		}
		spell := flickerEvery * sample.Time(1+rng.IntN([]int{10, 40, 200}[rng.IntN(3)]))
		switch rng.IntN(600) {
		case 0, 1:
			value, until = 100, t+spell
		case 2:
			value, until = math.NaN(), t+spell
		case 3:
			t += spell
		}
		points = append(points, oracle.Point{Time: t, Value: value})
	}
	return points
}

// contest is a task and the oracle, given the same flickering sensors, the same edit and the same clears by hand.
type contest struct {
	*oracle.Run
	rng     *rand.Rand
	task    *stage.Task
	streams map[api.Stream][]oracle.Point
	raised  []oracle.Alert // By the task.
}

func newContest(c *plan.Condition, cat *catalog.Catalog, seed uint64) *contest {
	span := sample.Span{From: flickerStart, To: flickerStart + 3*sample.Minute}
	k := &contest{rng: rand.New(rand.NewPCG(seed, 4)), streams: map[api.Stream][]oracle.Point{}}
	k.Run = &oracle.Run{Rule: &oracle.Rule{Condition: c, Catalog: cat, Farm: cat.Farm(1)}, Span: span, Read: k.read}
	k.Since = span.From + sample.Time(k.rng.Int64N(int64(sample.Minute)))
	k.task = stage.New(c, cat, 1, stage.Partitions(c, cat, 1)[0], span.From)
	k.task.Resume(k.Since, nil)
	for _, g := range k.task.Inputs() {
		for sensor := range cat.Kinds[g.Kind].Count {
			points := flicker(k.rng, span)
			k.streams[api.Stream{Key: api.Key{Turbine: g.Turbine, Kind: int(g.Kind), Sensor: sensor + 1}}] = points
			for _, p := range points {
				value := binary.LittleEndian.AppendUint64(nil, math.Float64bits(p.Value))
				k.task.Feed(g.Turbine, &sample.Run{Kind: g.Kind, First: sensor, Sensors: 1, Count: 1, Start: p.Time, Step: 1, Wide: true, Values: value})
			}
		}
	}
	return k
}

func (k *contest) read(step int, key api.Key) []oracle.Point {
	id := api.Stream{Step: step, Key: key}
	if k.streams[id] == nil && step > 0 {
		k.streams[id] = k.Outputs(step, key, k.Span)
	}
	return k.streams[id]
}

// play runs the task, and now and then clears its latest alert.
func (k *contest) play() {
	for now := k.Since; now < k.Span.To; {
		now = min(k.Span.To, now+sample.Time(1+k.rng.Int64N(int64(sample.Minute))))
		var last *stage.Event
		for _, e := range k.task.Advance(now, nil) {
			k.note(&e)
			if e.Type == stage.Raised || e.Type == stage.Cleared {
				last = &e
			}
		}
		if last != nil && last.Type == stage.Raised {
			k.task.End(last.Key, now)
			k.note(&stage.Event{Key: last.Key, Type: stage.Cleared, Time: now})
			k.Clears = append(k.Clears, oracle.Clear{Key: keyOf(last.Key), Raised: now, At: now})
		}
	}
}

func keyOf(key plan.Key) api.Key {
	return api.Key{Turbine: key.Turbine, Kind: int(key.Kind), Sensor: key.Sensor}
}

func (k *contest) note(e *stage.Event) {
	if e.Type == stage.Raised {
		k.raised = append(k.raised, oracle.Alert{Key: keyOf(e.Key), Severity: e.Severity, Time: e.Time, Until: sample.Forever})
	}
	for i, a := range k.raised {
		if e.Type == stage.Cleared && a.Key == keyOf(e.Key) {
			k.raised[i].Until = min(a.Until, e.Time)
		}
	}
}

// tell lists alerts. Their ends, and their starts just after an edit or a clear, are fixed only to the tick.
func (k *contest) tell(alerts []oracle.Alert) (lines []string) {
	toTick := func(t sample.Time) sample.Time { return (t + plan.Tick - 1) / plan.Tick * plan.Tick }
	for _, a := range alerts {
		isAgain := func(c oracle.Clear) bool { return toTick(c.At) == toTick(a.Time) }
		if toTick(k.Since) == toTick(a.Time) || slices.ContainsFunc(k.Clears, isAgain) {
			a.Time = toTick(a.Time)
		}
		lines = append(lines, fmt.Sprint(a.Key, a.Severity, (a.Time-k.Span.From).Seconds(), (toTick(min(a.Until, k.Span.To))-k.Span.From).Seconds()))
	}
	slices.Sort(lines)
	return lines
}

func TestTheStagesAgreeOnSensorsThatFlicker(t *testing.T) {
	for text, turbines := range map[string]int{
		"read nacelle temp | alert if above 70":                                                           1,
		"read nacelle temp | alert if above 70 for 4s":                                                    1,
		"read brake temp | warn if above 70 for 750ms | critical if above 90 for 4550ms":                  1,
		"read slip ring temp | warn if above 70 | clear below 50":                                         1,
		"read nacelle temp | only while slip ring temp below 50 | alert if above 70":                      1,
		"read nacelle temp, slip ring temp | group by turbine | critical if above 80":                     1,
		"read grid voltages | group by turbine | warn if above 50 | critical if above 80 for 1s":          1,
		"read gearbox temps | group by turbine | rolling mean 10s | alert if above 33.33":                 1,
		"read slip ring temp | minus gearbox oil temp | rolling mean 1s | alert if below -33.33":          1,
		"read gearbox oil temp | rolling mean 1s | compare with farm | alert if above 33.33":              4,
		"read power | group by farm | take total | change over 5s | alert if below -70 | clear after 10s": 3,
	} {
		cat := catalog.Reference(1, turbines)
		for i := range turbines {
			cat.Farms[0].Turbines[i].Hz = 1 / flickerEvery.Seconds()
		}
		for i := range cat.Kinds {
			cat.Kinds[i].OnChange = cat.Kinds[i].Name == "brake temp"
		}
		rule := lang.Check(text, cat, nil)
		if rule.Plan == nil {
			t.Fatal(rule.Message)
		}
		var raised int
		for seed := range *draws {
			k := newContest(&rule.Plan.Condition, cat, seed)
			k.play()
			raised += len(k.raised)
			if got, want := k.tell(k.raised), k.tell(k.Alerts(api.Key{})); !slices.Equal(got, want) {
				t.Errorf("%s, seed %d:\n stage %q\noracle %q", text, seed, got, want)
			}
		}
		if raised == 0 {
			t.Errorf("%s: nothing was raised", text)
		}
	}
}
