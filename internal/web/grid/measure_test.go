package grid

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	event         = 1000 * sample.Hour
	absent, wrong = -1, -2
)

// shape has a value, absent or wrong between two times in seconds. At other times it is 700.
type shape [][3]float64

func (s shape) signal(onChange bool) signal {
	var points []sample.Point
	var missing sample.Spans
	const step = sample.Second / 10
	last := math.NaN()
	for i := -400; i <= 300; i++ {
		p := sample.Point{Time: event + sample.Time(i)*step, Value: 700}
		for _, part := range s {
			if at := float64(i) / 10; at >= part[0] && at < part[1] {
				p.Value = part[2]
			}
		}
		isRepeat := onChange && p.Value == last
		if last = p.Value; p.Value == wrong {
			p.Value, p.Quality = 700, sample.Bad
		}
		if p.Value == absent {
			missing.Put(sample.Span{From: p.Time - step, To: p.Time + step - 1})
		} else if !isRepeat {
			points = append(points, p)
		}
	}
	t := track{kind: &catalog.Kind{OnChange: onChange}}
	t.add(points, missing.Holes(sample.Span{To: sample.Forever}), plan.Window(event))
	out, _ := t.signal()
	return out
}

func TestADipIsAFigureABoundOrNotKnown(t *testing.T) {
	for name, c := range map[string]struct {
		voltage shape
		want    string
	}{
		"steady":                     {nil, "0"},
		"one dip":                    {shape{{0, 0.2, 350}}, "1: 50% at 0 for 0.2"},
		"a fault as the time begins": {shape{{-30, -26, 140}, {0, 1, 350}}, "2: 50% at 0 for 1"},
		"a deeper fault before":      {shape{{-20, -17, 140}, {0, 1, 350}}, "2: 50% at 0 for 1"},
		"a long fault before":        {shape{{-29, -8, 140}, {0, 1, 350}}, "2: 50% at 0 for 1"},
		"a long sag":                 {shape{{-20, 5, 560}}, "1: 80% at -20 for 25"},
		"a sag that lasts":           {shape{{-20, 31, 560}}, "not known"},
		"a placeholder":              {shape{{-20, -19.95, -9999}, {0, 1, 350}}, "1 or more: 50% at 0 for 1"},
		"a swell after":              {shape{{0, 10, 805}}, "0"},
		"a swell that lasts":         {shape{{0, 31, 805}}, "not known"}, // It looks just like the next.
		"a sag from long before":     {shape{{-40, 0, 609}}, "not known"},
		"one that ends late":         {shape{{-40, 20, 580}}, "not known"},
		"a gap over its end":         {shape{{0, 2.1, 350}, {1.2, 7, absent}}, "1 or more: 50% at 0 for 1.1 or more"},
		"a gap over its start":       {shape{{0, 2, 350}, {-1, 1.5, absent}}, "1 or more: 50% at 1.5 or before for 0.5 or more"},
		"a gap within it":            {shape{{0, 3, 350}, {1, 2, absent}}, "1 or more: 50% at 0 for 0.9 or more"},
		"a gap over all of it":       {shape{{-1, 4, absent}}, "not known"},
		"bad samples":                {shape{{0, 20, wrong}}, "not known"},
	} {
		for _, onChange := range []bool{false, true} {
			r := row{event: event}
			findDips(&r, []signal{shape{}.signal(onChange), c.voltage.signal(onChange)}, plan.Window(event))
			more := map[bool]string{true: " or more"}
			got := fmt.Sprint(r.Dips, more[r.AtLeast])
			if d := r.Deepest; d != nil {
				got += fmt.Sprintf(": %v%% at %v%s for %v%s", d.Percent, (sample.Time(d.From) - event).Seconds(), map[bool]string{true: " or before"}[d.BeganUnseen], d.Seconds, more[d.Unfinished])
			} else if !r.HasVoltage {
				got = "not known"
			}
			if got != c.want {
				t.Errorf("%s, on change %v: got %s, want %s", name, onChange, got, c.want)
			}
		}
	}
}

func TestATripTakesTenKnownSecondsAtTheEvent(t *testing.T) {
	for name, c := range map[string]struct {
		power shape
		want  string
	}{
		"steady":                       {nil, api.RodeThrough},
		"down for good":                {shape{{0, 31, 0}}, api.Tripped},
		"down for a moment":            {shape{{0, 2, 0}}, api.Resumed},
		"low for a while":              {shape{{0, 20, 70}}, api.RodeThrough},
		"down for a moment, and a gap": {shape{{0, 2, 0}, {5, 20, absent}}, api.NotKnown},
		"down around a gap":            {shape{{0, 13.5, 0}, {1, 13, absent}}, api.NotKnown},
		"down and back before it":      {shape{{-20, -8, 0}}, api.RodeThrough},
		"started just before it":       {shape{{-40, -8, 0}, {0, 31, 0}}, api.Tripped},
		"stopped well before it":       {shape{{-12, 31, 0}}, api.NotProducing},
		"bad samples":                  {shape{{0, 20, wrong}}, api.NotKnown},
	} {
		for _, onChange := range []bool{false, true} {
			r := row{event: event, GridTurbine: api.GridTurbine{Outcome: api.NotKnown}}
			if findTrip(&r, c.power.signal(onChange), plan.Window(event)); r.Outcome != c.want {
				t.Errorf("%s, on change %v: got %s, want %s", name, onChange, r.Outcome, c.want)
			}
		}
	}
}

// Each draw has up to three dips, gaps and runs of bad samples. Times are whole tenths, less a little, so that each edge is at a sample.
func TestRandomDipsAndGapsGiveNoUntrueFigure(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 1))
		part := func(from, within, longest int, v float64) [3]float64 {
			start := from + rng.IntN(within)
			return [3]float64{float64(start)/10 - 1e-6, float64(start+1+rng.IntN(longest))/10 - 1e-6, v}
		}
		var dips, holes shape
		for i, from := range []int{-280, -30, 150} {
			if rng.IntN(2) == 0 {
				dips = append(dips, part(from, 60, 40, float64(100+3*rng.IntN(170)+i)))
			}
			if rng.IntN(2) == 0 {
				holes = append(holes, part(from, 80, 40, float64(absent-rng.IntN(2))))
			}
		}
		r := row{event: event}
		findDips(&r, []signal{shape{}.signal(false), slices.Concat(dips, holes).signal(seed%2 == 0)}, plan.Window(event))
		isRight := r.Dips == len(dips) && r.HasVoltage && !r.AtLeast
		if holes != nil {
			isRight = r.Dips <= len(dips) && (r.AtLeast || !r.HasVoltage)
		}
		if d := r.Deepest; d != nil {
			const slack = 1e-3
			began := (sample.Time(d.From) - event).Seconds()
			isRight = isRight && slices.ContainsFunc(dips, func(truth [3]float64) bool {
				late, short := began-truth[0], truth[1]-truth[0]-d.Seconds
				return d.Lowest == truth[2] && math.Abs(d.Percent-truth[2]/7) < slack && late > -slack && short > -slack && (late < slack || d.BeganUnseen) && (short < slack || d.Unfinished)
			})
		}
		if !isRight {
			t.Errorf("dips %v with holes %v give %+v and %+v", dips, holes, r, r.Deepest)
		}
	}
}

func TestAVoltageBeyondItsAlertsLimitIsNoLevel(t *testing.T) {
	for sag, want := range map[[3]float64]string{{-20, 31, 560}: "true 1", {-40, 5, 560}: "true 1", {-40, 31, 560}: "false 0", {}: "true 0"} {
		r, phase, passed := row{event: event}, shape{sag}.signal(false), faults{}
		passed.add(&plan.Condition{Read: []plan.Sensors{{}}, Tests: []plan.Test{{Severity: plan.Alert, Check: plan.Below, Low: 600}}}, plan.Alert)
		phase.faults = passed[0]
		if findDips(&r, []signal{phase}, plan.Window(event)); fmt.Sprint(r.HasVoltage, r.Dips) != want || r.Dips > 0 && r.Deepest.Percent != 80 {
			t.Errorf("%v gives %+v and %+v", sag, r, r.Deepest)
		}
	}
}

func TestADipThatOnePhaseLackedForAWhileMayHaveBeenLower(t *testing.T) {
	r := row{event: event}
	findDips(&r, []signal{shape{{0, 1, 560}}.signal(false), shape{{0, 1, 560}, {0, 0.8, wrong}}.signal(false)}, plan.Window(event))
	station := api.GridTurbine{Station: true, Outcome: api.NotKnown}
	want := sum{Turbines: 1, Dipped: tally{known: 1}, Lowest: "80% or lower"}
	if got := sumOf(api.GridFarm{Turbines: []api.GridTurbine{r.GridTurbine, station}}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func sampled(kind catalog.Kind, step sample.Time, value func(seconds float64) float64) signal {
	var points []sample.Point
	for at := -40 * sample.Second; at < 40*sample.Second; at += step {
		points = append(points, sample.Point{Time: event + at, Value: value(at.Seconds())})
	}
	t := track{kind: &kind}
	t.add(points, sample.Spans{{To: sample.Forever}}, plan.Window(event))
	out, _ := t.signal()
	return out
}

func TestAMomentsGapSplitsNoDipAndNoStop(t *testing.T) {
	down := func(to float64) signal {
		return sampled(catalog.Kind{}, 10*sample.Millisecond, func(at float64) float64 {
			switch {
			case at < 0 || at >= 3:
				return 700
			case at < 2.8:
				return to + 10
			case at < 2.82:
				return absent
			}
			return to
		}).without(func(v float64) bool { return v == absent })
	}
	r := row{event: event}
	findDips(&r, []signal{down(350)}, plan.Window(event))
	findTrip(&r, down(0), plan.Window(event))
	if d := r.Deepest; d.Seconds != 3 || d.Percent != 50 || r.Stop.Seconds != 3 {
		t.Errorf("it has %+v and %+v", d, r.Stop)
	}
}

func TestOnlyAnRMSThatIsFastEnoughShowsThatThereWasNoDip(t *testing.T) {
	steady := func(float64) float64 { return 690 }
	for want, phase := range map[string]signal{
		"true 0 0":  sampled(catalog.Kind{}, sample.Second/10, steady),
		"true 0 1":  sampled(catalog.Kind{}, sample.Second, steady),
		"false 0 1": sampled(catalog.Kind{}, 5*sample.Second, steady),
		"false 0 0": sampled(catalog.Kind{}, 3*sample.Millisecond, func(at float64) float64 { return 563 * math.Sin(100*math.Pi*at) }),
	} {
		r := row{event: event}
		if findDips(&r, []signal{phase}, plan.Window(event)); fmt.Sprint(r.HasVoltage, r.Dips, len(r.Notes)) != want {
			t.Errorf("got %+v, want %s", r, want)
		}
	}
}

func TestATurbineThatIdlesIsNotProducing(t *testing.T) {
	for power, want := range map[float64]string{2: api.NotProducing, 50: api.RodeThrough} {
		r := row{event: event}
		if findTrip(&r, sampled(catalog.Kind{Unit: "kW"}, sample.Second, func(float64) float64 { return power }), plan.Window(event)); r.Outcome != want {
			t.Errorf("at %v kW: got %s, want %s", power, r.Outcome, want)
		}
	}
}

func TestASagFromBeforeTheSnapshotIsNoAllClear(t *testing.T) {
	r := row{event: event}
	if findDips(&r, []signal{shape{{-40, 5, 580}}.signal(false)}, plan.Window(event)); r.HasVoltage && r.Dips == 0 {
		t.Error("a sag to 83% is reported as no dip")
	}
}

func TestAVoltageThatStandsOverAnAlertsLimitShowsItsDips(t *testing.T) {
	for want, voltage := range map[string]shape{
		"true 1":  {{0, 4, 595}},
		"true 2":  {{-20, -16, 595}, {0, 4, 595}},
		"true 0":  nil,
		"false 0": {{0, 31, 595}}, // That may be the end of a swell.
	} {
		r, phase := row{event: event}, voltage.signal(false)
		phase.faults = []plan.Test{{Check: plan.Above, High: 695}}
		if findDips(&r, []signal{phase}, plan.Window(event)); fmt.Sprint(r.HasVoltage, r.Dips) != want {
			t.Errorf("%v gives %+v, want %s", voltage, r, want)
		}
	}
}

func TestSlowPowerShowsOnlyWhatItsSamplesDo(t *testing.T) {
	for _, c := range []struct {
		step     sample.Time
		from, to float64
		want     string
	}{
		{10, 0, 1, api.NotKnown},
		{10, 0.5, 99, api.Tripped},
		{2, 0, 1, api.Resumed},
		{2, 0.5, 1, api.RodeThrough},
		{5, 0, 9, api.NotKnown},
		{10, -10, -9, api.NotKnown},
		{12, 5, 17, api.NotKnown},
	} {
		r := row{event: event, GridTurbine: api.GridTurbine{Outcome: api.NotKnown}}
		findTrip(&r, sampled(catalog.Kind{}, c.step*sample.Second, func(at float64) float64 {
			if c.from <= at && at < c.to {
				return 0
			}
			return 1500
		}), plan.Window(event))
		step := float64(c.step)
		hasStop, notes := c.want != api.Tripped && c.from >= 0 && math.Ceil(c.from/step)*step < c.to, 1
		if hasStop && c.want == api.NotKnown { // The outcome doesn't tell of it.
			notes++
		}
		if r.Outcome != c.want || len(r.Notes) != notes || hasStop != (r.Stop != nil) || hasStop && (!r.Stop.AtLeast || r.Stop.Seconds > c.to-c.from) {
			t.Errorf("%+v gives %+v", c, r)
		}
	}
}

func TestWhatCameBeforeASwellIsNoDip(t *testing.T) {
	for _, voltage := range []shape{{{-20, 31, 800}, {-29, -28.95, wrong}}, {{-29, 31, 800}}} {
		r, phase := row{event: event}, voltage.signal(false)
		phase.faults = []plan.Test{{Check: plan.Above, High: 759}}
		if findDips(&r, []signal{phase}, plan.Window(event)); r.HasVoltage {
			t.Errorf("%v gives %+v", voltage, r)
		}
	}
}
