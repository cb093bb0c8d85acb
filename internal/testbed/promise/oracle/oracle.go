// Package oracle works out what a rule should calculate and raise, from docs/stages.md alone.
//
// It shares no arithmetic with the engine. It holds whole streams in memory and looks each
// output up on its own, which is slow and plain. A caller gives it a report-on-change sensor's
// restatements as samples, which is right for limits and gates.
package oracle

import (
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	tick       = 100 * sample.Millisecond
	usualStale = 3 * sample.Second
)

var unknown = math.NaN()

func known(v float64) bool { return !math.IsNaN(v) }

// Point is a sample. Its value is NaN unless it is good.
type Point struct {
	Time  sample.Time
	Value float64
}

// Rule is a rule on one farm.
type Rule struct {
	*plan.Condition
	Catalog *catalog.Catalog
	Farm    *catalog.Farm
}

// Turbines lists the watched turbines that a key stands for.
func (r *Rule) Turbines(key api.Key) (ids []int) {
	for _, t := range r.Farm.Turbines {
		if (r.Condition.Turbines == nil || slices.Contains(r.Condition.Turbines[r.Farm.ID], t.ID)) && (t.Feeder != 0 || !r.Uses(plan.Feeder)) &&
			(key.Turbine == 0 || key.Turbine == t.ID) && (key.Feeder == 0 || key.Feeder == t.Feeder) {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// Sensors spells out a selection on one turbine.
func (r *Rule) Sensors(turbine int, list []plan.Sensors) (keys []api.Key) {
	for _, s := range list {
		turbine := turbine
		for i := 0; s.OfFarm && i < len(r.Farm.Turbines); i++ {
			if t := &r.Farm.Turbines[i]; r.Catalog.Has(t, s.Kind) {
				turbine = t.ID
			}
		}
		if !r.Catalog.Has(r.Farm.Turbine(turbine), s.Kind) {
			continue
		}
		for i := range r.Catalog.Kinds[s.Kind].Count {
			if s.Only == nil || slices.Contains(s.Only, i) {
				keys = append(keys, api.Key{Turbine: turbine, Kind: int(s.Kind), Sensor: i + 1})
			}
		}
	}
	return keys
}

// merged returns the key that a key becomes when it is grouped.
func (r *Rule) merged(key api.Key, level plan.Level) api.Key {
	switch {
	case level == plan.Turbine:
		return api.Key{Turbine: key.Turbine}
	case level == plan.Feeder && key.Turbine != 0:
		return api.Key{Feeder: r.Farm.Turbine(key.Turbine).Feeder}
	case level == plan.Farm:
		return api.Key{}
	}
	return key
}

// Keys lists the keys after so many steps, among the turbines that within stands for.
func (r *Rule) Keys(steps int, within api.Key) (keys []api.Key) {
	seen := map[api.Key]bool{}
	for _, turbine := range r.Turbines(within) {
		for _, key := range r.Sensors(turbine, r.Read) {
			for _, s := range r.Steps[:steps] {
				key = r.merged(key, s.Group)
			}
			if !seen[key] {
				keys, seen[key] = append(keys, key), true
			}
		}
	}
	return keys
}

// Members lists the keys after so many steps that the next step, or the tests, make into key.
func (r *Rule) Members(steps int, key api.Key) []api.Key {
	level := r.Tests[0].Group
	if steps < len(r.Steps) {
		level = r.Steps[steps].Group
	}
	if level == "" {
		return []api.Key{key}
	}
	return r.Keys(steps, key)
}

// Peers lists the keys that a step, counted from 1, compares a key with.
func (r *Rule) Peers(step int, key api.Key) []api.Key {
	level := r.Steps[step-1].Peers
	if level == "" {
		return nil
	}
	name := func(k api.Key) string { return r.Catalog.Kinds[k.Kind].Name }
	return slices.DeleteFunc(r.Keys(step-1, api.Key{}), func(k api.Key) bool {
		return k == key || k.Sensor != key.Sensor || name(k) != name(key) ||
			level == plan.Neighbours && !slices.Contains(r.Farm.Turbine(key.Turbine).Neighbours, k.Turbine)
	})
}

// Spacing is the time between the outputs of a step, counted from 1.
func (r *Rule) Spacing(step int, key api.Key) sample.Time {
	ticked := slices.IndexFunc(r.Steps, func(s plan.Step) bool { return s.Window > 0 || s.Peers != "" })
	if ticked >= 0 && ticked < step {
		return tick
	}
	if r.AcrossTurbines() {
		key = api.Key{}
	}
	var hz float64
	for _, id := range r.Turbines(key) {
		for _, s := range r.Read {
			hz = max(hz, r.Catalog.Hz(r.Farm.Turbine(id), s.Kind))
		}
	}
	for _, ms := range []sample.Time{100, 50, 25, 20, 10, 5, 4, 2} {
		if float64(ms)*hz <= 1000 && (ticked >= 0 || ms <= 10) {
			return ms * sample.Millisecond
		}
	}
	return sample.Millisecond
}

// Run is a rule over some data. It belongs to one goroutine.
type Run struct {
	*Rule
	// Span is the time in which the rule reads.
	Span sample.Span
	// Read returns the samples of a sensor (step 0), or the outputs of a step, by rising time.
	Read func(step int, key api.Key) []Point
	// Heard, if set, returns those of a sensor's samples that arrived in time to count against a silence. Otherwise all do.
	Heard func(key api.Key) []Point
	// Began is when a new rule came into force. It reads some history, and counts no silence in that.
	Began sample.Time
	// Since is when an edit brought the rule's tests into force. They look back over it, and raise nothing up to it.
	// Silence counts from then.
	Since  sample.Time
	Clears []Clear

	gates  map[api.Key]sample.Spans
	filled bool // Its totals and counts lack no member.
}

// stream is the samples of one key that were taken while its gate was open.
type stream struct {
	points []Point
	gate   sample.Spans
	stale  sample.Time
	round  rounder
}

// stale is the age at which the value of a sensor, or of a step, becomes unknown.
func (r *Rule) stale(step int, key api.Key) sample.Time {
	kind := sample.KindID(key.Kind)
	if step > 0 || key.Sensor == 0 || r.Catalog.Kinds[kind].OnChange {
		return usualStale
	}
	interval := sample.Time(math.Round(1000/r.Catalog.Hz(r.Farm.Turbine(key.Turbine), kind))) * sample.Millisecond
	return max(usualStale, interval*3/2)
}

func (r *Run) stream(step int, key api.Key) *stream {
	s := &stream{points: r.Read(step, key), gate: r.gate(key), stale: r.stale(step, key), round: r.rounder(step, key)}
	if len(r.While) > 0 {
		s.points = slices.DeleteFunc(slices.Clone(s.points), func(p Point) bool { return opened(s.gate, p.Time) > p.Time })
	}
	return s
}

func (r *Run) streams(step int, keys []api.Key) (out []*stream) {
	for _, key := range keys {
		out = append(out, r.stream(step, key))
	}
	return out
}

// through counts the samples at or before t.
func (s *stream) through(t sample.Time) int {
	return sort.Search(len(s.points), func(i int) bool { return s.points[i].Time > t })
}

// recent returns the samples up to t that are fresh, and were taken since the gate opened.
func (s *stream) recent(t sample.Time) []Point {
	return s.points[s.through(min(t, max(t-s.stale, opened(s.gate, t)-1))):s.through(t)]
}

func (s *stream) latest(t sample.Time) float64 {
	if points := s.recent(t); len(points) > 0 {
		return points[len(points)-1].Value
	}
	return unknown
}

// opened returns when a gate opened, or Forever if it is closed at t.
func opened(gate sample.Spans, t sample.Time) sample.Time {
	i := sort.Search(len(gate), func(i int) bool { return gate[i].To >= t })
	if i == len(gate) || !gate[i].Has(t) {
		return sample.Forever
	}
	return gate[i].From + 1
}

// gate returns the instants at which a key's "only while" holds.
func (r *Run) gate(key api.Key) sample.Spans {
	open := sample.Spans{{From: 0, To: sample.Forever}}
	if len(r.While) == 0 {
		return open
	}
	key = api.Key{Feeder: key.Feeder, Turbine: key.Turbine}
	if gate, ok := r.gates[key]; ok {
		return gate
	}
	if key.Turbine != 0 {
		for _, g := range r.While {
			open = open.Minus(open.Minus(r.holding(&g, key.Turbine)))
		}
	} else {
		var some, closed sample.Spans
		for _, id := range r.Turbines(key) {
			some = some.Union(r.gate(api.Key{Turbine: id}))
		}
		for _, t := range Multiples(tick, r.Span) {
			if opened(some, t) > t {
				closed = append(closed, sample.Span{From: t - 1, To: t})
			}
		}
		open = open.Minus(closed)
	}
	if r.gates == nil {
		r.gates = map[api.Key]sample.Spans{}
	}
	r.gates[key] = open
	return open
}

// holding returns the instants at which all of a condition's sensors pass or, for an "only within", any has lately.
func (r *Run) holding(g *plan.Gate, turbine int) sample.Spans {
	all, lately := sample.Spans{{From: 0, To: sample.Forever}}, sample.Spans{}
	for _, sensor := range r.Sensors(turbine, g.Sensors) {
		passes := passing(g, sensor, r.Read(0, sensor), r.stale(0, sensor))
		all = all.Minus(all.Minus(passes))
		for _, s := range passes {
			lately = lately.Add(sample.Span{From: s.From, To: s.To + g.Within})
		}
	}
	if g.Within > 0 {
		return lately
	}
	return all
}

// bits keeps the bits of a value that a condition looks at.
func bits(g *plan.Gate, v float64) float64 {
	if g.Mask == 0 {
		return v
	}
	return float64(int64(v) & g.Mask)
}

// meets reports whether a sensor's value meets a condition.
func meets(g *plan.Gate, sensor api.Key, v float64) bool {
	v = bits(g, v)
	inside := g.Low < v && v < g.High || g.Inclusive && (v == g.Low || v == g.High)
	if own := g.InByKind[sample.KindID(sensor.Kind)]; own != nil {
		inside = slices.Contains(own, v)
	} else if len(g.In) > 0 {
		inside = slices.Contains(g.In, v)
	}
	return inside != g.Not
}

// passing returns the instants at which one sensor has met a condition for long enough.
func passing(g *plan.Gate, sensor api.Key, points []Point, stale sample.Time) (open sample.Spans) {
	var met sample.Spans
	for i, p := range points {
		if !known(p.Value) || !meets(g, sensor, p.Value) {
			continue
		}
		until := p.Time + stale
		if i+1 < len(points) {
			until = min(until, points[i+1].Time)
		}
		if last := len(met) - 1; last >= 0 && met[last].To == p.Time-1 {
			met[last].To = until - 1
		} else {
			met = append(met, sample.Span{From: p.Time - 1, To: until - 1})
		}
	}
	for _, s := range met {
		open = open.Add(sample.Span{From: s.From + g.For, To: s.To})
	}
	return open
}

// Multiples lists the multiples of step in a span.
func Multiples(step sample.Time, span sample.Span) (times []sample.Time) {
	for t := (span.From/step + 1) * step; t <= span.To; t += step {
		times = append(times, t)
	}
	return times
}
