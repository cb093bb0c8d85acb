package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const second = sample.Second

// From 10 to 70 s the farm takes a quarter of what is made, and then catches up at ten times real time.
func TestTheFiguresOfAStarvedFarm(t *testing.T) {
	rec, _ := unplayed(t, "starved")
	rec.Faults = []record.Fault{{Fault: rec.Story.Faults[0], From: rec.Time(10 * second), To: rec.Time(70 * second), Rations: map[string]float64{"f1-edge-1": 0.5}}}
	var log []sim.Record
	var readings []launch.Reading
	for at := sample.Time(0); at < 90*second; at += second {
		taken := rec.Time(min(at, 10*second+max(0, min(at, 70*second)-10*second)/4+10*max(0, at-70*second)))
		log = append(log, sim.Record{
			Type: sim.Progress, At: rec.Time(at), Farm: 1, Acknowledged: map[int]time.Time{1: taken},
			Gateways: []sim.GatewayProgress{{Turbine: 1, Acknowledged: taken}, {Turbine: 1, Gateway: 2, Acknowledged: taken}},
		})
		readings = append(readings, launch.Reading{Node: "f1-edge-1", At: rec.Time(at), CPU: 0.4 * at.Seconds()})
	}
	rec.Generators = map[string][]sim.Record{"f1-sim-1": log}
	rec.Health = []record.Health{
		{At: rec.Time(-second), Away: []string{"f1-edge-3"}},
		{At: rec.Time(30 * second), Away: []string{"f1-edge-2"}},
		{At: rec.Time(31 * second), Away: []string{"f1-edge-2"}},
	}
	f := recoveryFigures(rec, must.Get(rec.Model()), nil)
	if used := rationUsed(rec, readings); *f.TakenShare != 0.25 || f.CaughtUp != 5 || f.EdgesDropped != 1 || used != 0.8 {
		t.Errorf("the figures are %+v, with %v taken and %v of the ration used", f, *f.TakenShare, used)
	}
}

func TestAHeldAlertCountsFromItsTrueStartInTheHeadline(t *testing.T) {
	rec, layout := unplayed(t, "dips")
	edge := layout.Find(launch.Edge, 1)[0]
	rec.Faults = []record.Fault{{Fault: story.Fault{Type: story.Pause, Farm: 1}, Nodes: []string{edge.Name}, From: rec.Time(10 * second), To: rec.Time(16 * second)}}
	rec.Generators = map[string][]sim.Record{"f1-sim-1": {{
		Type: sim.Left, At: rec.Time(15 * second), Farm: 1, Turbine: 1, Gateway: 2, Edge: edge.Influx.Dial, From: rec.Time(10 * second),
	}}}
	rec.Rules = []record.Rule{{Rule: api.Rule{ID: 1, Text: "read nacelle temp | alert if above 70"}, Class: story.Single}}
	kind := int(rec.Story.Catalog().Names().Find("nacelle temp")[0].Kind)
	for turbine, shown := range map[int]sample.Time{1: 15*second + 400*sample.Millisecond, 2: 11*second + 200*sample.Millisecond} {
		a := api.Alert{ID: string(rune('a' + turbine)), Rule: 1, Farm: 1, Key: api.Key{Turbine: turbine, Kind: kind, Sensor: 1}, Time: api.At(rec.Time(11 * second))}
		rec.Feed = append(rec.Feed, record.Sighting{Farm: 1, At: rec.Time(shown), Event: api.Event{Alert: a}})
	}
	f := must.Get((&Run{Record: rec, Layout: layout}).figuresOf(nil))
	held := f.Classes[story.Held]
	if held.Alerts != 1 || held.LatencyMax != 0.4 || f.Classes[story.Single].LatencyMax > 0.2 || f.AllLone.Alerts != 2 || math.Abs(f.AllLone.LatencyMax-4.35) > 0.05 {
		t.Errorf("held alerts have %+v, the others %+v, and all %+v", held, f.Classes[story.Single], f.AllLone)
	}
	if f.Headline != "all_lone" || f.Times != f.AllLone.Times {
		t.Errorf("the headline is %s, with %+v", f.Headline, f.Times)
	}
}

// The power returns at 30 s, and the farm then catches up at five times real time.
func TestCatchingUpCountsFromThePowersReturn(t *testing.T) {
	rec, _ := unplayed(t, "blackout")
	rec.Faults = []record.Fault{{Fault: rec.Story.Faults[0], From: rec.Time(10 * second), To: rec.Time(30 * second)}}
	var log []sim.Record
	for at := sample.Time(0); at < 40*second; at += second {
		taken := rec.Time(min(at, 10*second+5*max(0, at-30*second)))
		log = append(log, sim.Record{Type: sim.Progress, At: rec.Time(at), Farm: 1, Acknowledged: map[int]time.Time{1: taken}})
	}
	rec.Generators = map[string][]sim.Record{"f1-sim-1": log}
	if f := recoveryFigures(rec, must.Get(rec.Model()), nil); f.CaughtUp != 5 {
		t.Errorf("it caught up after %v s, want 5", f.CaughtUp)
	}
}

// Each story's last cause ends at some time. The gateways have caught up 7 s later, and the edges are calm after 15 s.
func TestRecoveryCountsFromTheLastCausesEnd(t *testing.T) {
	for _, name := range []string{"stages", "after-overload"} {
		rec, layout := unplayed(t, name)
		var back sample.Time
		for _, f := range rec.Story.Faults {
			rec.Faults, back = append(rec.Faults, scheduled(rec, f, targets(layout, f))), f.At+f.For
		}
		if name == "stages" {
			back = rec.Story.Faults[0].At + 28*second
		}
		var log []sim.Record
		var readings []launch.Reading
		for at := back - sample.Minute; at < back+sample.Minute; at += second {
			taken := rec.Time(at)
			if at < back+7*second {
				taken = rec.Time(at - sample.Minute)
			}
			log = append(log, sim.Record{Type: sim.Progress, At: rec.Time(at), Farm: 1, Acknowledged: map[int]time.Time{1: taken}})
			readings = append(readings, launch.Reading{Node: "f1-edge-1", At: rec.Time(at), CPU: 100 + (at + min(max(at, back), back+15*second)).Seconds()})
		}
		rec.Generators, rec.Ended = map[string][]sim.Record{"f1-sim-1": log}, rec.Time(back+50*second)
		if f := must.Get((&Run{Record: rec, Layout: layout}).figuresOf(readings)); f.CaughtUp != 7 || f.CalmAgain != 15 {
			t.Errorf("%s has %+v", name, f.RecoveryFigures)
		}
		rec.Generators["f1-sim-1"] = log[:60]
		if f := must.Get((&Run{Record: rec, Layout: layout}).figuresOf(readings)); f.CalmAgain != Never {
			t.Errorf("%s is calm again, though its gateways never caught up", name)
		}
		if rec.Ended = rec.Time(back + 12*second); calmAgain(rec, layout, readings) != Never {
			t.Errorf("%s is calm again, in a run that ended before that", name)
		}
	}
}
