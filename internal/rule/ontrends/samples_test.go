package ontrends_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/ontrends"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	// A scene outlasts any rule's windows and waits, so the way in which those fill has no bearing on its end.
	scenePeriods = 40
	// On samples, a period is played in a second. A scene has a minute more, in which a jump may hold a limit back.
	speedUp      = trend.Step / sample.Second
	sceneSeconds = scenePeriods + 60
	stopped      = 0
)

// scene is a time in which nothing changes. Each turbine has three probes, and its lowest and highest state.
type scene [turbines]struct {
	probes [3]float64
	states [2]float64
}

var smallFarm = must.Get(catalog.Import(nil, strings.NewReader("name,count,unit,hz,kind\nprobe,3,kW,1,\nturbine state,1,,2,state"),
	strings.NewReader("farm,turbine,feeder\n1,1,1\n1,2,1\n1,3,2\n1,4,2\n1,5,2")))

// drawScenes changes one thing at a time, on the first feeder's turbines.
func drawScenes(rng *rand.Rand, probesDie, turbinesStop bool) (scenes []scene) {
	var now, truth scene
	for i := range now {
		now[i].probes, now[i].states = [3]float64{60, 60, 60}, [2]float64{1, 1}
	}
	for truth = now; len(scenes) < 24; {
		scenes = append(scenes, now)
		id, probe := rng.IntN(2), rng.IntN(3)
		switch t, real, choice := &now[id], &truth[id].probes[probe], rng.IntN(8); {
		case t.states[0] == stopped:
			t.states = [2]float64{1, 2}
		case choice == 0 && turbinesStop:
			t.states = [2]float64{stopped, stopped}
		case math.IsNaN(t.probes[probe]):
			t.probes[probe] = *real
		case choice < 4 && probesDie && probe > 0:
			t.probes[probe] = nan
		default:
			*real = 160 - *real
			t.probes[probe] = *real
		}
	}
	return scenes
}

func drawRule(rng *rand.Rand) (text string, adds bool) {
	group, window := "group by "+pick(rng, "turbine", "turbine", "feeder", "farm")+" | ", "rolling "+pick(rng, "mean", "max", "min")+" 70 min"
	take, sum := group+pick(rng, "take highest", "take highest", "take lowest", "take average"), pick(rng, "take total", "count above 90")
	steps := pick(rng, window, take, window+" | "+take, take+" | "+window, group+window, "group by turbine | take highest | group by feeder | take lowest")
	steps += pick(rng, " | warn if above 81 | critical if above 97", " | warn if below 71 for 30 min", " | warn if above 81 | clear after 1 hour",
		" | change over 2 hours | warn if below -21", " | change over 2 hours | warn if above 21")
	switch rng.IntN(8) {
	case 0:
		steps = window + " | compare with farm | warn if above 21"
	case 1:
		steps, adds = pick(rng, "", window+" | ")+"group by feeder | "+sum+" | warn if "+pick(rng, "above ", "below ")+map[bool]string{true: "370", false: "1.5"}[sum == "take total"], true
	}
	return "read probes | " + pick(rng, "", "only while producing | ", "only while not stopped | ") + steps, adds
}

func jobOver(t *testing.T, text string, scenes []scene) ontrends.Job {
	checked := lang.Check(text, smallFarm, nil)
	if checked.Plan == nil {
		t.Fatalf("%s: %s", text, checked.Message)
	}
	return ontrends.Job{Condition: &checked.Plan.Condition, Catalog: smallFarm, Farm: 1, From: zero, To: zero + trend.Period(scenePeriods*len(scenes)),
		Source: func(kind sample.KindID, from, to trend.Period, visit func(*trend.Row) error) error {
			for p := max(from, zero); p < to; p++ {
				for i, turbine := range scenes[(p-zero)/scenePeriods] {
					low, high := float32(turbine.states[0]), float32(turbine.states[1])
					stats := []trend.Stat{{Mean: (low + high) / 2, Min: low, Max: high, Deviation: (high - low) / 2, Count: 1}}
					if kind == 0 {
						stats = make([]trend.Stat, len(turbine.probes))
						for probe, v := range turbine.probes {
							if !math.IsNaN(v) {
								stats[probe] = steady(v)
							}
						}
					}
					must.Do(visit(&trend.Row{Group: sample.Group{Turbine: i + 1, Kind: kind}, Period: p, Stats: stats}))
				}
			}
			return nil
		}}
}

// outcome is what a key has come to at the end of a scene.
type outcome struct {
	raises    int
	active    bool
	unchecked bool
}

// onSamples returns a function that plays the next scene to the rule's tasks.
func onSamples(c plan.Condition) func(scene) map[plan.Key]outcome {
	c.OnTrends, c.Steps, c.Tests, c.Clear.For = false, slices.Clone(c.Steps), slices.Clone(c.Tests), max(sample.Second, c.Clear.For/speedUp)
	for i := range c.Steps {
		c.Steps[i].Window /= speedUp
	}
	for i := range c.Tests {
		c.Tests[i].For /= speedUp
	}
	var tasks []*stage.Task
	now, outcomes := zero.Start(), map[plan.Key]outcome{}
	for _, part := range stage.Partitions(&c, smallFarm, 1) {
		tasks = append(tasks, stage.New(&c, smallFarm, 1, part, now-1))
	}
	return func(s scene) map[plan.Key]outcome {
		for _, task := range tasks {
			for _, g := range task.Inputs() {
				run, second := sample.Run{Sensors: 3, Count: sceneSeconds, Start: now, Step: sample.Second, Wide: true}, s[g.Turbine-1].probes[:]
				if g.Kind != 0 {
					run.Kind, run.Sensors, run.Count, run.Step, second = g.Kind, 1, 2*sceneSeconds, sample.Second/2, s[g.Turbine-1].states[:]
				}
				run.Values = must.Get(binary.Append(nil, binary.LittleEndian, slices.Repeat(second, sceneSeconds)))
				task.Feed(g.Turbine, &run)
			}
			for _, e := range task.Advance(now+sceneSeconds*sample.Second-1, nil) {
				o := outcome{outcomes[e.Key].raises, e.Type != stage.Cleared, e.Type == stage.Unchecked}
				if e.Type == stage.Raised && (e.Again || !outcomes[e.Key].active) {
					o.raises++
				}
				outcomes[e.Key] = o
			}
		}
		now += sceneSeconds * sample.Second
		return outcomes
	}
}

// judgeOn adds a job's alerts to the earlier ones, as a farm does.
func judgeOn(job ontrends.Job, earlier []ontrends.Alert) []ontrends.Alert {
	isOver := func(a ontrends.Alert) bool { return a.Ended != 0 }
	alerts, _, err := job.Judge(ontrends.Past{Active: slices.DeleteFunc(slices.Clone(earlier), isOver)})
	must.Do(err)
	alerts = append(alerts, slices.DeleteFunc(earlier, func(a ontrends.Alert) bool { return !isOver(a) })...)
	slices.SortFunc(alerts, func(a, b ontrends.Alert) int { return stage.CompareKeys(a.Key, b.Key)<<16 + int(a.Period-b.Period) })
	return alerts
}

// outcomesOf leaves out the raises that only make an episode graver: a slope may pass two limits within a period.
// It also leaves out that an alert whose only sensor has died is unchecked, as that is so on trends alone.
func outcomesOf(alerts []ontrends.Alert, s scene) map[plan.Key]outcome {
	outcomes := map[plan.Key]outcome{}
	for i, a := range alerts {
		isDead := a.Key.Sensor > 0 && math.IsNaN(s[a.Key.Turbine-1].probes[a.Key.Sensor-1]) && s[a.Key.Turbine-1].states[0] != stopped
		o := outcome{outcomes[a.Key].raises, a.Ended == 0, a.Ended == 0 && a.Unchecked && !isDead}
		if o.raises == 0 || alerts[i-1].Ended != a.Ended || alerts[i-1].Waited.Meets((a.Period - 1).Span()) {
			o.raises++
		}
		outcomes[a.Key] = o
	}
	return outcomes
}

func TestARuleOnTrendsAlertsAsItDoesOnSamples(t *testing.T) {
	var raised, waited int
	for seed := range *seeds / 6 {
		rng := rand.New(rand.NewPCG(uint64(seed), 2))
		text, adds := drawRule(rng)
		scenes := drawScenes(rng, !adds, strings.Contains(text, "only while"))
		whole := jobOver(t, text, scenes)
		part, play := whole, onSamples(*whole.Condition)
		var alerts []ontrends.Alert
		for i, s := range scenes {
			for end := part.From + scenePeriods; part.From < end; part.From = part.To {
				part.To = min(end, part.From+1+trend.Period(rng.IntN(scenePeriods)))
				alerts = judgeOn(part, alerts)
			}
			if got, want := outcomesOf(alerts, s), play(s); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d: %s\nin scene %d, %v\non trends:  %+v\non samples: %+v", seed, text, i, s[:2], got, want)
			}
		}
		if atOnce := judgeOn(whole, nil); !reflect.DeepEqual(atOnce, alerts) {
			t.Fatalf("seed %d: %s gives\n%+v\nin parts, and at once\n%+v", seed, text, alerts, atOnce)
		}
		for _, a := range alerts {
			raised, waited = raised+1, waited+len(a.Waited)
		}
	}
	if raised < *seeds/6 || waited < *seeds/60 {
		t.Errorf("only %d alerts were raised, and %d waited for a member", raised, waited)
	}
}

func TestAHoleBetweenTheEndsOfAChangeHoldsNothingBack(t *testing.T) {
	for hottest, want := range map[[4]float64]string{
		{100, 100, 0, 60}:  `1 ""`,
		{100, 100, 100, 0}: fmt.Sprintf("0 %q", stage.MembersChanged),
	} {
		scenes := make([]scene, len(hottest))
		for i, v := range hottest {
			if v == 0 {
				v = nan
			}
			scenes[i][0].probes = [3]float64{v, 60, 60}
		}
		alerts, lines, err := jobOver(t, "read probes | group by turbine | take highest | change over 800 min | warn if below -20", scenes).Judge(ontrends.Past{})
		if got := fmt.Sprintf("%d %q", len(alerts), lines[0].Untested); err != nil || got != want || len(alerts) > 0 && alerts[0].Period != zero+3*scenePeriods {
			t.Errorf("%v gives %s: %+v, %v, want %s", hottest, got, alerts, err, want)
		}
	}
}

func TestAGateHoldsIfEveryStateOfAPeriodPasses(t *testing.T) {
	for _, c := range []struct {
		gate                       string
		mean, low, high, deviation float64
		want                       bool
	}{
		{"producing", 1.5, 1, 2, nan, true},
		{"producing", 1.5, 1, 3, nan, false},
		{"not stopped", 2, 1, 3, nan, true},
		{"not curtailed", 2, 1, 3, nan, false},
		{"not curtailed", 2, 1, 3, 1, true},
		{"not curtailed", 2, 1, 3, math.Sqrt(598.0 / 600), false},
		{"turbine state bit 1 is on", 2.5, 2, 3, nan, true},
		{"turbine state bit 1 is on", 4, 3, 6, nan, false},
	} {
		lines := must.Get(jobOf(t, "read power | only while "+c.gate+" | rolling mean 2 h | warn if above 1", 0, 1, func(string, int, int) trend.Stat {
			return trend.Stat{Mean: float32(c.mean), Min: float32(c.low), Max: float32(c.high), Deviation: float32(c.deviation), Count: 600}
		}).Calculate())
		if math.IsNaN(lines[0].Values[0]) == c.want || strings.HasSuffix(lines[0].Untested, "is false") == c.want {
			t.Errorf("%+v gives %+v", c, lines[0])
		}
	}
}

// Release 0.4.0 left out the periods in which a turbine was curtailed for a while.
func TestAValueOfEitherReleaseIsRecomputed(t *testing.T) {
	scenes := make([]scene, 2)
	scenes[0][0].probes[0], scenes[0][0].states = 100, [2]float64{1, 2}
	scenes[1][0].probes[0], scenes[1][0].states = 60, [2]float64{1, 1}
	job := jobOver(t, "read probes | only while producing | rolling mean 800 min | warn if above 1", scenes)
	for said, want := range map[float64]float64{80: 80, 60: 60, 70: 80} {
		if got := must.Get(job.Recompute(plan.Key{Turbine: 1, Sensor: 1}, job.To.Start(), said)); got != want {
			t.Errorf("an alert of %v is given %v, want %v", said, got, want)
		}
	}
}
