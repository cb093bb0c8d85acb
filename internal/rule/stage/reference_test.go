package stage_test

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// reference works out a rule's values from docs/stages.md, the slow way: each from
// whole lists of samples, with package math's trigonometry and no state.
type reference struct {
	*world
	c    *plan.Condition
	raw  map[plan.Key][]sample.Point
	shut map[int][]sample.Span // By turbine: its gate is closed from From until just before To.
	open map[plan.Key]func(sample.Time) sample.Time

	outside map[int]sample.Spans // Like shut, for the rule's one "only within".

	inputs  []map[plan.Key][]sample.Point  // Of each step, and then of the tests.
	shadows [2]map[plan.Key][]sample.Point // Of the last step so far.
}

var nan = math.NaN()

func good(p sample.Point) bool {
	return p.Quality&(sample.Bad|sample.Uncertain) == 0 && !math.IsNaN(p.Value) && !math.IsInf(p.Value, 0)
}

func real(p sample.Point) bool { return p.Quality&sample.Restated == 0 }

// staleAfter is the age at which a sensor's value, or with step > 0 a step's, becomes unknown.
func staleAfter(key plan.Key, step int) sample.Time {
	if step == 0 && key.Kind == slow {
		return slowStale
	}
	return plan.Stale
}

func latest(points []sample.Point, stale, t sample.Time) float64 {
	if n := through(points, t); n > 0 && good(points[n-1]) && t-points[n-1].Time < stale {
		return points[n-1].Value
	}
	return nan
}

func newReference(w *world, c *plan.Condition) *reference {
	r := &reference{world: w, c: c, raw: w.seen(), shut: map[int][]sample.Span{}, open: map[plan.Key]func(sample.Time) sample.Time{}}
	r.outside = map[int]sample.Spans{}
	for _, turbine := range c.Watched(w.cat, 1) {
		for _, g := range c.While {
			if g.Within > 0 {
				r.outside[turbine] = r.outsideOf(turbine, &g)
				r.shut[turbine] = append(r.shut[turbine], r.outside[turbine]...)
				continue
			}
			for _, key := range r.sensors(turbine, g.Sensors) {
				until := -sample.Forever
				for i, p := range r.raw[key] {
					pass := g.Low < p.Value && p.Value < g.High || g.Inclusive && (p.Value == g.Low || p.Value == g.High)
					if g.In != nil {
						pass = slices.Contains(g.In, p.Value)
					}
					if !good(p) || pass == g.Not {
						continue
					}
					if until < p.Time {
						r.shut[turbine] = append(r.shut[turbine], sample.Span{From: until, To: p.Time + g.For})
					}
					if until = p.Time + staleAfter(key, 0); i+1 < len(r.raw[key]) {
						until = min(until, r.raw[key][i+1].Time)
					}
				}
				r.shut[turbine] = append(r.shut[turbine], sample.Span{From: until, To: sample.Forever})
			}
		}
	}
	return r
}

// opened returns the end of the last closure of a key's gate that began by t.
func (r *reference) opened(key plan.Key, t sample.Time) sample.Time {
	since := -sample.Forever
	if key.Turbine != 0 || r.c.While == nil {
		for _, s := range r.shut[key.Turbine] {
			if s.From <= t {
				since = max(since, s.To)
			}
		}
		return since
	}
	if r.open[key] == nil {
		closed := []sample.Time{r.span.From}
		for tick := nextTick(r.span.From); tick <= r.span.To; tick += plan.Tick {
			if !slices.ContainsFunc(r.c.Watched(r.cat, 1), func(id int) bool {
				own := plan.Key{Turbine: id}
				return (key.Feeder == 0 || r.widen(own, plan.Feeder) == key) && r.opened(own, tick) <= tick
			}) {
				closed = append(closed, tick)
			}
		}
		r.open[key] = func(t sample.Time) sample.Time {
			n, _ := slices.BinarySearch(closed, t+1)
			return closed[max(0, n-1)] + 1
		}
	}
	return r.open[key](t)
}

func nextTick(t sample.Time) sample.Time { return t/plan.Tick*plan.Tick + plan.Tick }

func (r *reference) sensors(turbine int, list []plan.Sensors) (out []plan.Key) {
	for _, s := range list {
		for i := range r.cat.Kinds[s.Kind].Count {
			if r.cat.Has(r.cat.Farm(1).Turbine(turbine), s.Kind) && (s.Only == nil || slices.Contains(s.Only, i)) {
				out = append(out, plan.Key{Turbine: turbine, Kind: s.Kind, Sensor: i + 1})
			}
		}
	}
	return out
}

func (r *reference) widen(key plan.Key, level plan.Level) plan.Key {
	switch level {
	case plan.Turbine:
		return plan.Key{Turbine: key.Turbine}
	case plan.Feeder:
		return plan.Key{Feeder: r.cat.Farm(1).Turbine(key.Turbine).Feeder}
	case plan.Farm:
		return plan.Key{}
	}
	return key
}

// keys lists the instances after the first n steps.
func (r *reference) keys(n int) (out []plan.Key) {
	for _, turbine := range r.c.Watched(r.cat, 1) {
		for _, key := range r.sensors(turbine, r.c.Read) {
			if key = r.after(key, n); !slices.Contains(out, key) {
				out = append(out, key)
			}
		}
	}
	return out
}

func (r *reference) after(key plan.Key, n int) plan.Key {
	for _, s := range r.c.Steps[:n] {
		key = r.widen(key, s.Group)
	}
	return key
}

// operands are the streams behind one instance of a step.
type operands struct {
	members, peers []plan.Key
	partner        plan.Key
	in, raw        map[plan.Key][]sample.Point
	period         sample.Time
	step           int
}

func (r *reference) operands(step int, key plan.Key, in map[plan.Key][]sample.Point, period sample.Time) *operands {
	s, o := &r.c.Steps[step], &operands{in: in, raw: r.raw, period: period, step: step}
	for _, k := range r.keys(step) {
		alike := k.Sensor == key.Sensor && r.cat.Kinds[k.Kind].Name == r.cat.Kinds[key.Kind].Name
		if r.widen(k, s.Group) == key {
			o.members = append(o.members, k)
		} else if alike && (s.Peers == plan.Farm || s.Peers == plan.Neighbours && slices.Contains(r.cat.Farm(1).Turbine(key.Turbine).Neighbours, k.Turbine)) {
			o.peers = append(o.peers, k)
		}
	}
	own, others := r.sensors(key.Turbine, r.c.Read), r.sensors(key.Turbine, s.Other)
	for i, k := range others {
		if len(others) == 1 || len(own) == len(others) && own[i] == key || len(own) != len(others) && k.Sensor == key.Sensor {
			o.partner = k
		}
	}
	return o
}

func (r *reference) gated(o *operands, key plan.Key, t sample.Time) float64 {
	if r.opened(key, t) > t {
		return nan
	}
	return latest(o.in[key], staleAfter(key, o.step), t)
}

// counted lists the good, real samples of a member that came with its gate open.
func (r *reference) counted(o *operands, key plan.Key, span sample.Span) (out []float64) {
	for _, p := range within(o.in[key], span) {
		if good(p) && real(p) && r.opened(key, p.Time) <= p.Time {
			out = append(out, p.Value)
		}
	}
	return out
}

func (r *reference) picked(s *plan.Step, o *operands, key plan.Key, t sample.Time) float64 {
	values := r.counted(o, key, sample.Span{From: t - o.period, To: t})
	switch {
	case len(values) == 0 || r.opened(key, t) > t:
		return r.gated(o, key, t)
	case s.Func == plan.Max || s.Func == plan.CountAbove:
		return slices.Max(values)
	case s.Func == plan.Min || s.Func == plan.CountBelow:
		return slices.Min(values)
	}
	before, best := latest(o.in[key], staleAfter(key, o.step), t-o.period), values[len(values)-1]
	for _, v := range slices.Backward(values) {
		if math.Abs(less(s, v, before)) > math.Abs(less(s, best, before)) {
			best = v
		}
	}
	return best
}

func less(s *plan.Step, a, b float64) float64 {
	if s.Wraps {
		return math.Remainder(a-b, 360)
	}
	return a - b
}

func knownOnly(values []float64) []float64 { return slices.DeleteFunc(values, math.IsNaN) }

// ready reports whether a step's window is full at t.
func (r *reference) ready(step int, key plan.Key, o *operands, t sample.Time) bool {
	s := &r.c.Steps[step]
	if s.Window > 0 && r.opened(key, t) > t-s.Window {
		return false
	}
	if s.Op == plan.Band {
		return r.isUnbroken(s, o, key, t)
	}
	if s.Curves != nil {
		return r.hasWind(s, key, t) && r.hasWind(s, key, t-s.OtherWindow) && r.isPaired(s, key, t)
	}
	live := func(t sample.Time) bool {
		return slices.ContainsFunc(o.members, func(k plan.Key) bool {
			return slices.ContainsFunc(within(o.in[k], sample.Span{From: max(t-staleAfter(k, step), r.opened(k, t)-1), To: t}), good)
		})
	}
	return s.Op != plan.Rolling || live(t) && live(t-s.Window)
}

// value is a step's output at t, if it is ready.
func (r *reference) value(s *plan.Step, key plan.Key, o *operands, t sample.Time) float64 {
	if s.Curves != nil {
		return r.againstCurve(s, o, key, t)
	}
	var values []float64
	switch s.Op {
	case plan.Band:
		return r.bandLevel(s, o, key, t)
	case plan.Take:
		for _, k := range o.members {
			values = append(values, r.picked(s, o, k, t))
		}
		return apply(s, knownOnly(values))
	case plan.Rolling:
		var held []float64
		for _, k := range o.members {
			values, held = append(values, r.counted(o, k, sample.Span{From: t - s.Window, To: t})...), append(held, r.gated(o, k, t))
			for tick := t; s.Holds && tick > t-s.Window; tick -= plan.Tick {
				if v := r.gated(o, k, tick); !math.IsNaN(v) && r.counted(o, k, sample.Span{From: tick - plan.Tick, To: tick}) == nil {
					values = append(values, v)
				}
			}
		}
		if values == nil {
			values = knownOnly(held)
		}
		return apply(s, values)
	case plan.Change:
		return less(s, r.gated(o, key, t), r.gated(o, key, t-s.Window))
	case plan.Rate:
		return less(s, r.gated(o, key, t), r.gated(o, key, t-s.Window)) / s.Window.Seconds() * s.Per.Seconds()
	}
	v, against := r.picked(s, o, key, t), latest(o.raw[o.partner], staleAfter(o.partner, 0), t)*s.Scale+s.Shift
	if s.Peers != "" {
		for _, k := range o.peers {
			values = append(values, r.gated(o, k, t))
		}
		if values = knownOnly(values); len(values) < 3 {
			return nan
		}
		values = inOrder(s, values)
		v, against = r.gated(o, key, t), (values[(len(values)-1)/2]+values[len(values)/2])/2
	}
	switch v = less(s, v, against); {
	case s.Op == plan.Difference:
		return math.Abs(v)
	case s.Percent && against == 0:
		return nan
	case s.Percent:
		return v / math.Abs(against) * 100
	}
	return v
}

// inOrder sorts values; directions, from whichever of them gives the shortest arc.
func inOrder(s *plan.Step, values []float64) []float64 {
	if !s.Wraps {
		return slices.Sorted(slices.Values(values))
	}
	var best []float64
	for _, start := range values {
		var arc []float64
		for _, v := range values {
			arc = append(arc, start+math.Mod(math.Remainder(v-start, 360)+360, 360))
		}
		if slices.Sort(arc); best == nil || arc[len(arc)-1]-arc[0] < best[len(best)-1]-best[0] {
			best = arc
		}
	}
	return best
}

func apply(s *plan.Step, values []float64) float64 {
	if len(values) == 0 || s.Func == plan.Spread && len(values) == 1 {
		return nan
	}
	n := float64(len(values))
	sum := func(f func(float64) float64) (total float64) {
		for _, v := range values {
			total += f(v)
		}
		return total
	}
	if s.Wraps && (s.Func == plan.Mean || s.Func == plan.StdDev) {
		y, x := sum(func(v float64) float64 { return math.Sin(v * math.Pi / 180) }), sum(func(v float64) float64 { return math.Cos(v * math.Pi / 180) })
		if s.Func == plan.StdDev {
			return math.Sqrt(2*max(0, 1-math.Hypot(y, x)/n)) * 180 / math.Pi
		}
		return math.Atan2(y, x) * 180 / math.Pi
	}
	total := sum(func(v float64) float64 { return v })
	switch s.Func {
	case plan.Total:
		return total
	case plan.Mean:
		return total / n
	case plan.Max:
		return slices.Max(values)
	case plan.Min:
		return slices.Min(values)
	case plan.Peak:
		return max(slices.Max(values), -slices.Min(values))
	case plan.RMS:
		return math.Sqrt(sum(func(v float64) float64 { return v * v }) / n)
	case plan.StdDev:
		return math.Sqrt(sum(func(v float64) float64 { return (v - total/n) * (v - total/n) }) / n)
	case plan.Spread:
		values = inOrder(s, values)
		return values[len(values)-1] - values[0]
	}
	return float64(len(slices.DeleteFunc(values, func(v float64) bool {
		return s.Func == plan.CountAbove && v <= s.Limit || s.Func == plan.CountBelow && v >= s.Limit
	})))
}

// absent lists the members that a total or a count went without at t for want of data.
func (r *reference) absent(s *plan.Step, o *operands, t sample.Time) (out []plan.Key) {
	for _, k := range o.members {
		blind := r.opened(k, t) <= t || k.Turbine == 0
		for _, g := range r.c.While {
			blind = blind || slices.ContainsFunc(r.sensors(k.Turbine, g.Sensors), func(k plan.Key) bool { return math.IsNaN(latest(r.raw[k], staleAfter(k, 0), t)) })
		}
		if blind && math.IsNaN(r.picked(s, o, k, t)) {
			out = append(out, k)
		}
	}
	return out
}
