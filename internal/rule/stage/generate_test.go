package stage_test

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	ms     = sample.Millisecond
	second = sample.Second
	epoch  = 1_800_000_000 * second
)

// The kinds of the small fleet that random rules run on.
const (
	temp sample.KindID = iota
	shake
	setpoint
	ambient
	heading
	state
	otherTemp // The second model's "temp".
	slow
)

const slowStale = 7500 * ms

func smallFleet() *catalog.Catalog {
	c := &catalog.Catalog{
		Kinds: []catalog.Kind{
			{ID: temp, Name: "temp", Component: "a", Count: 3, Hz: 10},
			{ID: shake, Name: "shake", Component: "b", Count: 1, Hz: 25},
			{ID: setpoint, Name: "setpoint", Component: "c", Count: 3, Hz: 10, OnChange: true},
			{ID: ambient, Name: "ambient", Component: "c", Count: 1, Hz: 2},
			{ID: heading, Name: "heading", Component: "a", Count: 2, Hz: 10, Max: 360, Class: catalog.Direction},
			{ID: state, Name: "state", Component: "c", Count: 1, Hz: 10, Class: catalog.State},
			{ID: otherTemp, Name: "temp", Component: "a", Count: 3, Hz: 5},
			{ID: slow, Name: "slow", Component: "a", Count: 1, Hz: 0.2},
		},
		Models: []catalog.Model{
			{Kinds: []sample.KindID{temp, shake, setpoint, ambient, heading, state, slow}},
			{Kinds: []sample.KindID{setpoint, ambient, heading, state, otherTemp, slow}},
		},
		Farms: []catalog.Farm{{ID: 1}},
	}
	for id := 1; id <= 5; id++ {
		others := slices.DeleteFunc([]int{1, 2, 3, 4, 5}, func(n int) bool { return n == id || n == id%5+1 })
		c.Farms[0].Turbines = append(c.Farms[0].Turbines, catalog.Turbine{ID: id, Model: id / 5, Feeder: 1 + id/4, Neighbours: others})
	}
	return c
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func randomCondition(rng *rand.Rand) *plan.Condition {
	slowly := plan.Sensors{Kind: slow, Stale: slowStale}
	c := &plan.Condition{Read: oneOf(rng,
		[]plan.Sensors{slowly}, []plan.Sensors{{Kind: shake}, slowly},
		[]plan.Sensors{{Kind: temp}, {Kind: otherTemp}}, []plan.Sensors{{Kind: temp, Only: []int{0, 2}}},
		[]plan.Sensors{{Kind: temp}, {Kind: shake}}, []plan.Sensors{{Kind: shake}},
		[]plan.Sensors{{Kind: setpoint}}, []plan.Sensors{{Kind: heading}},
	)}
	for range oneOf(rng, 0, 0, 1, 2) {
		g := oneOf(rng,
			plan.Gate{Sensors: []plan.Sensors{slowly}, Low: -8, High: 8},
			plan.Gate{Sensors: []plan.Sensors{{Kind: state}}, In: []float64{0}, Not: true},
			plan.Gate{Sensors: []plan.Sensors{{Kind: ambient}}, Low: -8, High: 8, Inclusive: true},
			plan.Gate{Sensors: []plan.Sensors{{Kind: setpoint, Only: []int{0, 1}}}, Low: math.Inf(-1), High: 8},
		)
		g.For = oneOf(rng, 0, 0, 750*ms)
		c.While = append(c.While, g)
	}
	group, wraps := oneOf(rng, "", "", plan.Turbine, plan.Turbine, plan.Feeder, plan.Farm), c.Read[0].Kind == heading
	byTurbine := true
	for range rng.IntN(4) {
		s := plan.Step{Op: oneOf(rng, plan.Take, plan.Rolling, plan.Rolling, plan.Change, plan.Rate, plan.Minus, plan.Difference, plan.Compare), Wraps: wraps}
		switch s.Op {
		case plan.Take:
			s.Func, s.Limit = oneOf(rng, plan.Max, plan.Min, plan.Mean, plan.Total, plan.Spread, plan.CountAbove, plan.CountBelow), 1
			s.Group, group = group, ""
		case plan.Rolling:
			s.Func = oneOf(rng, plan.Mean, plan.Max, plan.Min, plan.RMS, plan.Peak, plan.StdDev)
			s.Window, s.Group, group = oneOf(rng, 100*ms, 700*ms, 2*second, 8*second), group, ""
		case plan.Change, plan.Rate:
			s.Window, s.Per = oneOf(rng, 100*ms, 1300*ms, 5*second), second
		default:
			if !byTurbine {
				continue
			}
			if s.Percent = s.Op == plan.Compare && !wraps && rng.IntN(2) == 0; s.Op == plan.Compare && rng.IntN(3) > 0 {
				s.Peers = oneOf(rng, plan.Farm, plan.Neighbours)
			} else {
				s.Other, s.Scale, s.Shift = []plan.Sensors{oneOf(rng, plan.Sensors{Kind: ambient}, plan.Sensors{Kind: setpoint}, slowly)}, oneOf(rng, 1, 1.8), oneOf(rng, 0, 0.3)
			}
		}
		byTurbine = byTurbine && s.Group != plan.Feeder && s.Group != plan.Farm
		wraps = wraps && s.Op != plan.Rate && s.Op != plan.Difference && (s.Func == "" || s.Func == plan.Mean)
		c.Steps = append(c.Steps, s)
	}
	for severity := plan.Warn; severity <= plan.Critical; severity++ {
		limit := oneOf(rng, 0.11, 1.03, 3.01, 6.02)
		test := plan.Test{
			Severity: severity, Check: oneOf(rng, plan.Above, plan.Above, plan.Below, plan.Outside, plan.Stuck, plan.Silent),
			Low: -limit, High: limit, For: oneOf(rng, 0, 150*ms, second, 4*second), Group: group,
		}
		if rng.IntN(5) == 0 {
			test.For, test.Times, test.Within = 0, 1+rng.IntN(3), 5*second
		}
		if rng.IntN(2) == 0 || severity == plan.Critical && c.Tests == nil {
			c.Tests = append(c.Tests, test)
		}
	}
	c.Clear = oneOf(rng, plan.Clear{For: second}, plan.Clear{For: 4 * second}, plan.Clear{}, plan.Clear{Manual: true},
		plan.Clear{Check: plan.Below, Limit: 0.05, For: 300 * ms}, plan.Clear{Check: plan.Above, Limit: 0.05})
	return c
}

// randomChangeOfAMerge gives a sort of rule that randomCondition seldom draws.
func randomChangeOfAMerge(rng *rand.Rand) *plan.Condition {
	c := randomCondition(rng)
	steps := []plan.Step{{
		Op: plan.Take, Func: oneOf(rng, plan.Total, plan.Total, plan.Total, plan.CountAbove, plan.Max, plan.Min, plan.Spread),
		Limit: 1, Group: oneOf(rng, plan.Turbine, plan.Feeder, plan.Farm),
	}}
	for range oneOf(rng, 0, 0, 0, 1, 1, 2) {
		steps = append(steps, plan.Step{Op: plan.Rolling, Func: oneOf(rng, plan.Mean, plan.Mean, plan.Max, plan.RMS), Window: oneOf(rng, 700*ms, 2*second)})
	}
	steps = append(steps, plan.Step{Op: oneOf(rng, plan.Change, plan.Rate), Window: oneOf(rng, 1300*ms, 5*second), Per: second})
	for i := range c.Tests {
		c.Tests[i].Group = ""
	}
	if c.Steps = steps; rng.IntN(4) == 0 {
		c.Steps = slices.Insert(steps, oneOf(rng, 0, len(steps)), plan.Step{Op: plan.Rolling, Func: plan.Mean, Window: 700 * ms})
	}
	return c
}

// world is the input of a test: every sensor's samples, and what the task skips.
type world struct {
	cat    *catalog.Catalog
	span   sample.Span
	points map[plan.Key][]sample.Point
	skips  []records.Skip
}

// randomWorld makes sensors that wander, stick, spike, jitter, drop out and reboot.
func randomWorld(rng *rand.Rand, cat *catalog.Catalog, c *plan.Condition, length sample.Time) *world {
	w := &world{cat: cat, points: map[plan.Key][]sample.Point{}}
	w.span.From = epoch + sample.Time(rng.Int64N(int64(sample.Minute)))
	w.span.To = w.span.From + length
	var outage sample.Span
	if rng.IntN(2) == 0 {
		outage.From = w.span.From + sample.Time(rng.Int64N(int64(length/2)))
		outage.To = outage.From + oneOf(rng, 9*second, 15*second, 30*second)
	}
	for _, turbine := range cat.Farms[0].Turbines {
		for _, kind := range c.InputKinds(plan.Key{}, len(c.Steps)) {
			if !cat.Has(&turbine, kind) {
				continue
			}
			k, rows := &cat.Kinds[kind], randomRows(rng, cat.Kinds[kind].Hz, w.span, outage)
			for sensor := range k.Count {
				if rng.IntN(8) == 0 {
					rows = randomRows(rng, k.Hz, w.span, outage)
				}
				if rng.IntN(40) > 0 {
					w.points[plan.Key{Turbine: turbine.ID, Kind: kind, Sensor: sensor + 1}] = randomValues(rng, k, rows)
				}
			}
			for rng.IntN(5) == 0 {
				from := w.span.From + sample.Time(rng.Int64N(int64(length)))
				span := sample.Span{From: from, To: from + oneOf(rng, 50*ms, second, 6*second, 25*second)}
				w.skips = append(w.skips, records.Skip{Group: sample.Group{Turbine: turbine.ID, Kind: kind}, Span: span, Lost: rng.IntN(2) == 0})
			}
		}
	}
	return w
}

func randomRows(rng *rand.Rand, hz float64, span, outage sample.Span) []sample.Point {
	step := sample.Time(float64(second) / hz * oneOf(rng, 1, 1, 1, 0.25, 2))
	jitter := oneOf(rng, 1, 1, step*9/10)
	var rows []sample.Point
	var p sample.Point
	for t := span.From/step*step - second; t < span.To; t += step {
		if rng.Float64() < step.Seconds()/30 {
			t += oneOf(rng, second, max(0, plan.Stale-step), 5*second)
			p.Seq, p.Incarnation = 0, p.Incarnation+1
		}
		if p.Time, p.Seq = t+sample.Time(rng.Int64N(int64(jitter))), p.Seq+1; !outage.Has(p.Time) {
			rows = append(rows, p)
		}
	}
	return rows
}

func randomValues(rng *rand.Rand, k *catalog.Kind, rows []sample.Point) []sample.Point {
	out := slices.Clone(rows)
	var level, noise float64
	var until sample.Time
	narrow := k.ID%2 == 0
	for i := range out {
		p := &out[i]
		if p.Time > until {
			level, noise, until = rng.NormFloat64()*4, oneOf(rng, 0, 0.3), p.Time+sample.Time(rng.Int64N(int64(8*second)))
		}
		p.Value = level + noise*rng.NormFloat64()
		switch {
		case k.Class == catalog.State:
			p.Value = math.Round(level)
		case k.Class == catalog.Direction:
			p.Value = math.Mod(360+5*p.Value, 360)
		case k.OnChange:
			p.Value = level
		}
		switch rng.IntN(600) {
		case 0:
			p.Value = oneOf(rng, math.NaN(), math.Inf(1))
		case 1:
			p.Quality = oneOf(rng, sample.Bad, sample.Uncertain)
		case 2, 3:
			p.Value += 20
		}
		if narrow {
			p.Value = float64(float32(p.Value))
		}
		if k.OnChange && i > 0 && p.Value == out[i-1].Value && p.Quality == out[i-1].Quality&^sample.Restated && rng.IntN(20) > 0 {
			p.Quality |= sample.Restated
		}
	}
	return out
}

// runs cuts a group's samples in a span into runs, in an order that a source could
// send them. Sensors that share times share a run, or not, as rng decides.
func (w *world) runs(rng *rand.Rand, group sample.Group, span sample.Span) []sample.Run {
	var columns [][]sample.Point
	for sensor := range w.cat.Kinds[group.Kind].Count {
		columns = append(columns, within(w.points[plan.Key{Turbine: group.Turbine, Kind: group.Kind, Sensor: sensor + 1}], span))
	}
	var out []sample.Run
	for first := 0; first < len(columns); {
		end := first + 1
		for end < len(columns) && rng.IntN(4) > 0 &&
			slices.EqualFunc(columns[first], columns[end], func(a, b sample.Point) bool { return a.Time == b.Time }) {
			end++
		}
		var part []sample.Run
		for lo, hi := 0, 0; lo < len(columns[first]); lo = hi {
			hi = min(len(columns[first]), lo+oneOf(rng, 1, 7, 1000))
			part = append(part, makeRun(group.Kind, first, columns[first:end], lo, hi))
		}
		out, first = slices.Insert(out, oneOf(rng, 0, len(out)), part...), end
	}
	return out
}

// makeRun uses the smallest form of run that holds rows lo up to hi.
func makeRun(kind sample.KindID, first int, columns [][]sample.Point, lo, hi int) sample.Run {
	rows := columns[0][lo:hi]
	r := sample.Run{Kind: kind, First: first, Sensors: len(columns), Count: hi - lo, Start: rows[0].Time, Seq: rows[0].Seq, Incarnation: rows[0].Incarnation}
	if len(rows) > 1 {
		r.Step = rows[1].Time - rows[0].Time
	}
	var times, narrow, wide, quality []byte
	even, good := true, true
	for i := range rows {
		times, even = binary.LittleEndian.AppendUint64(times, uint64(rows[i].Time)), even && r.Time(i) == rows[i].Time
		for _, column := range columns {
			p := column[lo+i]
			narrow = binary.LittleEndian.AppendUint32(narrow, math.Float32bits(float32(p.Value)))
			wide = binary.LittleEndian.AppendUint64(wide, math.Float64bits(p.Value))
			r.Wide = r.Wide || float64(float32(p.Value)) != p.Value && !math.IsNaN(p.Value)
			quality, good = append(quality, byte(p.Quality)), good && p.Quality == 0
		}
	}
	if r.Values = narrow; r.Wide {
		r.Values = wide
	}
	if !even {
		r.Times = times
	}
	if !good {
		r.Quality = quality
	}
	return r
}

func through(points []sample.Point, t sample.Time) int {
	n, _ := slices.BinarySearchFunc(points, t, func(p sample.Point, t sample.Time) int {
		if p.Time <= t {
			return -1
		}
		return 1
	})
	return n
}

func within(points []sample.Point, span sample.Span) []sample.Point {
	return points[through(points, span.From):through(points, max(span.From, span.To))]
}

// seen returns the samples that a task sees: those in the world's span that it does not skip.
func (w *world) seen() map[plan.Key][]sample.Point {
	out := maps.Clone(w.points)
	for key, points := range out {
		out[key] = slices.DeleteFunc(slices.Clone(within(points, w.span)), func(p sample.Point) bool {
			return slices.ContainsFunc(w.skips, func(s records.Skip) bool {
				return s.Group.Turbine == key.Turbine && s.Group.Kind == key.Kind && s.Span.Has(p.Time)
			})
		})
	}
	return out
}
