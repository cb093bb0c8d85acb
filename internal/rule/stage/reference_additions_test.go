package stage_test

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestRandomRulesWithinATimeAfter(t *testing.T) { tryRandomRules(t, *seeds/3, randomWithin) }

func TestRandomRulesOnABandOrACurve(t *testing.T) {
	tryRandomRules(t, *seeds/3, randomBandOrCurve, 172, 211, 247)
}

func randomWithin(rng *rand.Rand) *plan.Condition {
	c := randomCondition(rng)
	c.While = append(c.While, plan.Gate{
		Sensors: []plan.Sensors{oneOf(rng, plan.Sensors{Kind: setpoint}, plan.Sensors{Kind: ambient}, plan.Sensors{Kind: slow, Stale: slowStale})},
		Low:     oneOf(rng, 0.5, 3), High: math.Inf(1), Within: oneOf(rng, 30*ms, 2*second, 9*second),
	})
	return c
}

func randomBandOrCurve(rng *rand.Rand) *plan.Condition {
	c := randomCondition(rng)
	for c.Read[0].Kind == heading {
		c = randomCondition(rng)
	}
	curves := []plan.Curve{
		{Turbines: map[int][]int{1: {1, 2, 3}}, Points: []catalog.CurvePoint{{Wind: -6, Power: 1}, {Wind: 0, Power: 2}, {Wind: 5, Power: 7}}},
		{Turbines: map[int][]int{1: {5}}, Points: []catalog.CurvePoint{{Wind: -9}, {Wind: -1}, {Wind: 9, Power: 3}}},
	}
	wind := oneOf(rng, plan.Sensors{Kind: ambient}, plan.Sensors{Kind: setpoint}, plan.Sensors{Kind: slow, Stale: slowStale})
	c.Steps = append(oneOf(rng,
		[]plan.Step{{Op: plan.Band, Low: 0.3, High: 0.45, Window: 6 * second}},
		[]plan.Step{{Op: plan.Band, Low: 1, High: 4, Window: 2 * second}},
		[]plan.Step{
			{Op: plan.Rolling, Func: plan.Mean, Window: 2 * second},
			{Op: plan.Compare, Curves: curves, Other: []plan.Sensors{wind}, OtherWindow: 2 * second, Percent: rng.IntN(2) == 0, SlowWind: rng.IntN(4) > 0},
		},
	), c.Steps...)
	if len(c.Steps) > 1 && c.Steps[1].Curves != nil {
		c.Steps[1].AllowsForHoles = len(c.Tests) != 2 // A draw would change the rest of each seed's story.
	}
	return c
}

// outsideOf lists the times at which an "only within" is false on a turbine.
func (r *reference) outsideOf(turbine int, g *plan.Gate) sample.Spans {
	var open sample.Spans
	for _, key := range r.sensors(turbine, g.Sensors) {
		for i, p := range r.raw[key] {
			until := p.Time + staleAfter(key, 0)
			if i+1 < len(r.raw[key]) {
				until = min(until, r.raw[key][i+1].Time)
			}
			if good(p) && g.Low < p.Value && p.Value < g.High {
				open = open.Add(sample.Span{From: p.Time, To: until + g.Within})
			}
		}
	}
	return open.Holes(sample.Span{From: -sample.Forever, To: sample.Forever})
}

// isOver reports whether some turbine of a key is known to be past its "only within".
func (r *reference) isOver(key plan.Key, t sample.Time) bool {
	for id, spans := range r.outside {
		own := plan.Key{Turbine: id}
		if key.Turbine != id && key != r.widen(own, plan.Feeder) && key != (plan.Key{}) {
			continue
		}
		isKnown := func(k plan.Key) bool { return !math.IsNaN(latest(r.raw[k], staleAfter(k, 0), t)) }
		if slices.ContainsFunc(spans, func(s sample.Span) bool { return s.Has(t + 1) }) &&
			slices.ContainsFunc(r.sensors(id, r.c.While[len(r.c.While)-1].Sensors), isKnown) {
			return true
		}
	}
	return false
}

func (r *reference) isUnbroken(s *plan.Step, o *operands, key plan.Key, t sample.Time) bool {
	next := t
	for _, p := range slices.Backward(o.in[key][:through(o.in[key], t)]) {
		if !good(p) || !real(p) || r.opened(key, p.Time) > p.Time {
			continue
		}
		if (next - p.Time).Seconds() > 0.5/s.High {
			return false
		}
		if next = p.Time; next <= t-s.Window {
			return true
		}
	}
	return false
}

func (r *reference) bandLevel(s *plan.Step, o *operands, key plan.Key, t sample.Time) float64 {
	width, spacing := s.High-s.Low, 100*ms
	if width > 1 {
		spacing = 25 * ms
	}
	tap := func(at sample.Time) float64 {
		x := (at - t + s.Window/2).Seconds()
		if x == 0 {
			return 2
		}
		return math.Sin(math.Pi*width*x) / (math.Pi * width * x) * (1 + math.Cos(2*math.Pi*x/s.Window.Seconds()))
	}
	weight := func(at sample.Time) float64 {
		late := float64(at%spacing) / float64(spacing)
		return tap(at-at%spacing)*(1-late) + tap(at-at%spacing+spacing)*late
	}
	points := slices.DeleteFunc(slices.Clone(within(o.in[key], sample.Span{From: t - s.Window, To: t})), func(p sample.Point) bool { return !good(p) || !real(p) })
	var weights, sum float64
	for _, p := range points {
		weights, sum = weights+weight(p.Time), sum+weight(p.Time)*p.Value
	}
	var z complex128
	for _, p := range points {
		z += cmplx.Rect(weight(p.Time)*(p.Value-sum/weights)/weights, math.Pi*(s.Low+s.High)*(p.Time-t).Seconds())
	}
	return math.Sqrt2 * cmplx.Abs(z)
}

func (r *reference) hasWind(s *plan.Step, key plan.Key, t sample.Time) bool {
	return slices.ContainsFunc(r.sensors(key.Turbine, s.Other), func(k plan.Key) bool {
		return slices.ContainsFunc(within(r.raw[k], sample.Span{From: t - staleAfter(k, 0), To: t}), good)
	})
}

// isPaired reports whether a power curve's window has no long stretch with only its power, or only its wind.
func (r *reference) isPaired(s *plan.Step, key plan.Key, t sample.Time) bool {
	powers := slices.DeleteFunc(r.keys(0), func(k plan.Key) bool { return r.after(k, 1) != key })
	var alone sample.Time
	for tick := t; tick > t-s.OtherWindow && alone <= s.OtherWindow/20; tick -= plan.Tick {
		isKnown := func(k plan.Key) bool { return !math.IsNaN(latest(r.raw[k], staleAfter(k, 0), tick)) }
		if alone += plan.Tick; slices.ContainsFunc(powers, isKnown) == slices.ContainsFunc(r.sensors(key.Turbine, s.Other), isKnown) {
			alone = 0
		}
	}
	return !s.AllowsForHoles || alone <= s.OtherWindow/20
}

func (r *reference) againstCurve(s *plan.Step, o *operands, key plan.Key, t sample.Time) float64 {
	var winds []float64
	for _, k := range r.sensors(key.Turbine, s.Other) {
		for tick := t; tick > t-s.OtherWindow; tick -= plan.Tick {
			before := len(winds)
			for _, p := range within(o.raw[k], sample.Span{From: tick - plan.Tick, To: tick}) {
				if good(p) && real(p) {
					winds = append(winds, p.Value)
				}
			}
			if len(winds) == before {
				winds = append(winds, latest(o.raw[k], staleAfter(k, 0), tick))
			}
		}
	}
	onCurve := func(wind float64) float64 {
		power, points := nan, s.CurveOf(1, key.Turbine)
		for i := 1; i < len(points); i++ {
			if a, b := points[i-1], points[i]; a.Wind <= wind && wind <= b.Wind {
				power = (a.Power*(b.Wind-wind) + b.Power*(wind-a.Wind)) / (b.Wind - a.Wind)
			}
		}
		return power
	}
	expected := onCurve(apply(&plan.Step{Func: plan.Mean}, knownOnly(winds)))
	if sensors := r.sensors(key.Turbine, s.Other); s.SlowWind && len(sensors) > 0 && sensors[0].Kind == slow {
		var sum, ticks float64
		for tick := t; tick > t-s.OtherWindow; tick -= plan.Tick {
			if wind := latest(o.raw[sensors[0]], slowStale, tick); !math.IsNaN(wind) {
				sum, ticks = sum+onCurve(wind), ticks+1
			}
		}
		expected = sum / ticks
	}
	switch v := r.gated(o, key, t) - expected; {
	case !s.Percent:
		return v
	case expected == 0:
		return nan
	default:
		return 100 * v / expected
	}
}
