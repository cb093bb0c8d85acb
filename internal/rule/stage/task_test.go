package stage_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestPartitionsAndTheirInputs(t *testing.T) {
	cat := catalog.Reference(2, 4)
	for _, c := range []struct {
		rule               string
		partitions, inputs int
	}{
		{"read gearbox temps | group by turbine | rolling mean 10s | alert if above 95", 4, 2},
		{"read power | only while producing | minus expected power | alert if above 95", 4, 3},
		{"read nacelle temp, brake temp | alert if above 95", 8, 1},
		{"read nacelle temp, brake temp | group by turbine | take highest | alert if above 95", 4, 2},
		{"read nacelle temp | alert if silent for 10s", 4, 1},
		{"read nacelle temp | compare with farm | alert if above 9", 1, 4},
		{"read nacelle temp | only farm 2 | group by farm | take highest | alert if above 95", 0, 0},
	} {
		cond := check(t, c.rule, cat)
		parts := stage.Partitions(cond, cat, 1)
		if len(parts) != c.partitions {
			t.Errorf("%s has the partitions %v", c.rule, parts)
		}
		for _, p := range parts {
			if task := stage.New(cond, cat, 1, p, epoch); len(task.Inputs()) != c.inputs {
				t.Errorf("%s: %v reads %v", c.rule, p, task.Inputs())
			}
		}
	}
}

func TestARawLimitFiresWithoutWaitingForATick(t *testing.T) {
	cat := catalog.Reference(1, 1)
	c := check(t, "read dc link voltage | only while producing | alert if above 1200", cat)
	task, at := stage.New(c, cat, 1, stage.Partition{Turbine: 1}, epoch), epoch+1234567
	for _, g := range task.Inputs() {
		p := sample.Point{Time: at, Value: catalog.StateProducing}
		if g.Kind == c.Read[0].Kind {
			p.Value = 1201
		}
		r := makeRun(g.Kind, 0, [][]sample.Point{{p}}, 0, 1)
		task.Feed(1, &r)
	}
	if events := task.Advance(at-1, nil); len(events) > 0 {
		t.Errorf("fired early: %v", events)
	}
	if events := task.Advance(at, nil); len(events) != 1 || events[0].Time != at {
		t.Errorf("got %v", events)
	}
}

func TestKeepHoldsAWindowUntilItIsReleased(t *testing.T) {
	const rule = "read nacelle temp | rolling mean 20s | change over 20s | alert if above 95"
	l, key := newLoad(t, rule, 1, 0), plan.Key{Turbine: 1}
	c, task, window := check(t, rule, catalog.Reference(1, 1)), l.tasks[0], plan.Window(l.now)
	key.Kind, key.Sensor = c.Read[0].Kind, 1
	for _, keep := range []sample.Time{window.From, sample.Forever} {
		task.Keep(keep)
		for range 3000 {
			l.tick()
		}
		for step := range c.Steps {
			points := task.Outputs(key, step, stage.Span(c, step, window))[0].Points
			if lost := slices.ContainsFunc(points, func(p sample.Point) bool { return !good(p) }); lost != (keep == sample.Forever) {
				t.Errorf("step %d, keeping from %d: lost is %v", step, keep, lost)
			}
		}
	}
}

// Headquarters compares its checksums with those of edges that may run another version
// or architecture. If this sum changes, their seals will no longer agree.
func TestTheBitsOfOutputsAreFixed(t *testing.T) {
	cat, rng := catalog.Reference(1, 4), rand.New(rand.NewPCG(1, 1))
	w := &world{cat: cat, span: sample.Span{From: epoch, To: epoch + 5*second}, points: map[plan.Key][]sample.Point{}}
	var all []stage.Stream
	for _, rule := range []string{
		"read pitch angles | group by turbine | rolling mean 1s | rate of change over 700 ms | alert if above 1 degrees/s",
		"read power | compare with expected power in % | rolling std dev 1s | rolling rms 1s | compare with farm | alert if above 1",
		"read nacelle direction | rolling mean 1s | compare with farm | rolling std dev 1s | alert if above 1",
	} {
		c := check(t, rule, cat)
		key, source := plan.Key{Turbine: 1}, rand.NewPCG(2, 2)
		if c.Steps[0].Group == "" {
			key.Kind, key.Sensor = c.Read[0].Kind, 1
		}
		causes := c.Causes(cat, 1, key, w.span, epoch)
		for _, g := range causes.Groups(cat) {
			for sensor := range cat.Kinds[g.Kind].Count {
				k := plan.Key{Turbine: g.Turbine, Kind: g.Kind, Sensor: sensor + 1}
				for at := epoch; at < w.span.To; at += 20 * ms {
					w.points[k] = append(w.points[k], sample.Point{Time: at, Value: float64(source.Uint64()%360_000) / 1000})
				}
			}
		}
		all = append(all, slices.Concat(stage.Recompute(c, cat, 1, key, w.span, epoch, func(g sample.Group) (data []byte) {
			for _, r := range w.runs(rng, g, w.span) {
				data = r.Append(data)
			}
			return data
		}, nil)...)...)
		if last := all[len(all)-1].Points; !good(last[len(last)-1]) {
			t.Errorf("%s ends unknown", rule)
		}
	}
	if sum := stage.Sum(all); sum != 0xda80693cbc48b54a {
		t.Errorf("the sum is %#x", sum)
	}
}
