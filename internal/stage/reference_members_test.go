package stage_test

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/stage"
)

// shade works a step out twice more, with what totals and counts lack filled in low and high.
func (r *reference) shade(step int, in, out map[plan.Key][]sample.Point) {
	s := &r.c.Steps[step]
	for side, from := range r.shadows {
		if from == nil && !s.Adds() {
			return
		} else if from == nil {
			from = in
		}
		r.shadows[side] = map[plan.Key][]sample.Point{}
		for key, points := range out {
			o := r.operands(step, key, from, points[1].Time-points[0].Time)
			points = slices.Clone(points)
			for i := range points {
				if p := &points[i]; good(*p) {
					if p.Value = r.value(s, key, o, p.Time); s.Adds() {
						p.Value += float64(len(r.absent(s, o, p.Time))) * r.standIns(step, o, p.Time)[side]
					}
				}
			}
			r.shadows[side][key] = points
		}
	}
}

func (r *reference) standIns(step int, o *operands, t sample.Time) [2]float64 {
	s, values := &r.c.Steps[step], []float64{0}
	if s.Func != plan.Total {
		return [2]float64{0, 1}
	}
	for _, k := range o.members {
		values = append(values, r.picked(s, o, k, t))
	}
	if !slices.ContainsFunc(r.c.Steps[:step], func(s plan.Step) bool { return !slices.Contains([]plan.Func{plan.Mean, plan.Max, plan.Min}, s.Func) }) {
		for _, read := range r.c.Read {
			values = append(values, r.cat.Kinds[read.Kind].Min, r.cat.Kinds[read.Kind].Max)
		}
	}
	values = knownOnly(values)
	return [2]float64{slices.Min(values), slices.Max(values)}
}

func (r *reference) bounds(key plan.Key, points []sample.Point) (low, high []float64) {
	for i, p := range points {
		all := []float64{p.Value}
		if r.shadows[0] != nil {
			all = append(all, r.shadows[0][key][i].Value, r.shadows[1][key][i].Value)
		}
		low, high = append(low, slices.Min(all)), append(high, slices.Max(all))
	}
	return low, high
}

// rollCalls has, for each member of a merge, the times at which it came and left by turns.
type rollCalls struct {
	turns  [][]sample.Time
	byTest bool
}

func (r *reference) roll(key plan.Key, limits bool) (out rollCalls) {
	step, period := r.c.Merge(), plan.Tick
	if step < 0 || !limits {
		return out
	}
	if out.byTest = step == len(r.c.Steps); !out.byTest {
		points := r.inputs[step+1][r.keys(step + 1)[0]]
		period = points[1].Time - points[0].Time
	}
	o := &operands{in: r.inputs[step], step: step}
	for _, k := range r.keys(step) {
		if r.widen(r.after(k, len(r.c.Steps)), r.c.Tests[0].Group) != key {
			continue
		}
		var turns []sample.Time
		for t := r.span.From/period*period + period; t <= r.span.To; t += period {
			if math.IsNaN(r.gated(o, k, t)) != (len(turns)%2 == 0) {
				turns = append(turns, t)
			}
		}
		out.turns = append(out.turns, turns)
	}
	return out
}

// until drops what is not yet known at t. A test's group is called only after a tick's samples.
func (c rollCalls) until(t sample.Time, tick bool) (out rollCalls) {
	if tick || !c.byTest {
		t++
	}
	for _, turns := range c.turns {
		n, _ := slices.BinarySearch(turns, t)
		out.turns = append(out.turns, turns[:n])
	}
	return out
}

func (c rollCalls) missing() stage.Members {
	bits := make([]byte, len(c.turns))
	for i, turns := range c.turns {
		bits[i/8] |= byte(1-len(turns)%2) << (i % 8)
	}
	for len(bits) > 0 && bits[len(bits)-1] == 0 {
		bits = bits[:len(bits)-1]
	}
	return stage.Members(bits)
}

func (c rollCalls) lacks(excused stage.Members, after sample.Time) bool {
	for i, turns := range c.turns {
		if (len(turns)%2 == 0 || turns[len(turns)-1] > after) && (i/8 >= len(excused) || excused[i/8]>>(i%8)&1 == 0) {
			return true
		}
	}
	return false
}

func (c rollCalls) doubts(cond *plan.Condition, test *plan.Test, t sample.Time) bool {
	left, came := cond.Doubt(test)
	for _, turns := range c.turns {
		for i, at := range turns {
			if t-at < [...]sample.Time{came, left}[i%2] {
				return true
			}
		}
	}
	return false
}
