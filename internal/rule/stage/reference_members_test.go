package stage_test

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// shade works a step out twice more, with what totals and counts lack filled in low and high.
func (r *reference) shade(step int, in, out map[plan.Key][]sample.Point) {
	s, came := &r.c.Steps[step], r.came(step, out)
	earlier, crosses := r.shadows, r.crosses(step)
	for side, from := range earlier {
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
					} else if came != nil {
						p.Value += float64(2*side-1) * came[key][i]
					}
					if then := p.Time - s.Window; crosses(key, p.Time) {
						p.Value += perWindow(*s, latest(from[key], plan.Stale, then)-latest(earlier[1-side][key], plan.Stale, then))
					}
				}
			}
			r.shadows[side][key] = points
		}
	}
}

// crosses tells at which outputs of a change one member of a distant total has left, and another has come.
func (r *reference) crosses(step int) func(plan.Key, sample.Time) bool {
	type member struct {
		total int
		lag   sample.Time
		turns []sample.Time // It came and left by turns.
	}
	members, lag, distant := map[plan.Key][]member{}, sample.Time(0), false
	for at := step - 1; at >= 0 && changes(r.c.Steps[step]); at-- {
		s := &r.c.Steps[at]
		for key, totals := range r.inputs[at+1] {
			if !distant || !s.Adds() {
				break
			}
			o, turns := r.operands(at, key, r.inputs[at], totals[1].Time-totals[0].Time), map[plan.Key][]sample.Time{}
			for _, p := range totals {
				absent := r.absent(s, o, p.Time)
				for _, k := range o.members {
					if slices.Contains(absent, k) != (len(turns[k])%2 == 0) {
						turns[k] = append(turns[k], p.Time)
					}
				}
			}
			for _, k := range o.members {
				members[r.after(k, step)] = append(members[r.after(k, step)], member{at, lag, turns[k]})
			}
		}
		lag, distant = lag+s.Window, distant || s.Op != plan.Rolling || s.Group != ""
	}
	return func(key plan.Key, t sample.Time) bool {
		turned := func(m member, parity int, after sample.Time) bool {
			n, _ := slices.BinarySearch(m.turns, t+1)
			last := n - 1 - (n+1+parity)%2
			return last >= 0 && m.turns[last] > after-m.lag
		}
		start := t - r.c.Steps[step].Window
		for i, leaver := range members[key] {
			n, _ := slices.BinarySearch(leaver.turns, t+1)
			for j, comer := range members[key] {
				if i != j && leaver.total == comer.total && turned(leaver, 1, start) && (n%2 == 0 || turned(leaver, 0, t)) && turned(comer, 0, start) {
					return true
				}
			}
		}
		return false
	}
}

func changes(s plan.Step) bool { return s.Op == plan.Change || s.Op == plan.Rate }

func perWindow(s plan.Step, v float64) float64 {
	if s.Op == plan.Rate {
		return v / s.Window.Seconds() * s.Per.Seconds()
	}
	return v
}

// likeForLike corrects the plain change v of a total, whose operands are o, for members that came or left.
func (r *reference) likeForLike(step int, o *operands, t sample.Time, v float64) float64 {
	s := r.c.Steps[step]
	if step == 0 || !changes(s) || !r.c.Steps[step-1].Adds() || math.IsNaN(v) {
		return v
	}
	total := &r.c.Steps[step-1]
	then, now := r.absent(total, o, t-s.Window), r.absent(total, o, t)
	if slices.Equal(then, now) {
		return v
	}
	both := *o
	both.members = slices.DeleteFunc(slices.Clone(o.members), func(k plan.Key) bool { return slices.Contains(then, k) || slices.Contains(now, k) })
	if len(both.members) == 0 {
		return nan
	}
	sum := func(t sample.Time) float64 {
		return append(knownOnly([]float64{r.value(total, plan.Key{}, &both, t)}), 0)[0]
	}
	return perWindow(s, sum(t)-sum(t-s.Window))
}

// came gives, for each output of the change of a total, the room of the members that came.
func (r *reference) came(step int, out map[plan.Key][]sample.Point) map[plan.Key][]float64 {
	s, at := r.c.Steps[step], step-1
	for at >= 0 && r.c.Steps[at].Op == plan.Rolling && r.c.Steps[at].Group == "" {
		at--
	}
	if !changes(s) || at < 0 || !r.c.Steps[at].Adds() {
		return nil
	}
	rolled, all := plan.Step{Op: plan.Rolling, Func: plan.Mean}, map[plan.Key][]float64{}
	if slices.ContainsFunc(r.c.Steps[at+1:step], func(s plan.Step) bool { return s.Func != plan.Mean }) {
		rolled.Func = plan.Max
	}
	for key, points := range out {
		totals := r.inputs[at+1][key]
		o := r.operands(at, key, r.inputs[at], totals[1].Time-totals[0].Time)
		absent := make([][]plan.Key, len(totals))
		for i, p := range totals {
			absent[i] = r.absent(&r.c.Steps[at], o, p.Time)
		}
		all[key] = make([]float64, len(points))
		for _, member := range o.members {
			now := slices.Clone(totals)
			for i := range now {
				if now[i].Value = 0; slices.Contains(absent[i], member) {
					ends := r.standIns(at, o, now[i].Time)
					now[i].Value = ends[1] - ends[0]
				}
			}
			then := now
			for n := at + 1; n < step; n++ {
				of := &operands{members: []plan.Key{key}, in: map[plan.Key][]sample.Point{key: then}, step: n}
				then, rolled.Window = slices.Clone(r.inputs[n+1][key]), r.c.Steps[n].Window
				for i := range then {
					then[i].Value = r.value(&rolled, key, of, then[i].Time)
				}
			}
			if rolled.Func == plan.Mean {
				now = then
			}
			for i, p := range points {
				if lost := latest(then, plan.Stale, p.Time-s.Window) - latest(now, plan.Stale, p.Time); lost > 0 {
					all[key][i] += perWindow(s, lost)
				}
			}
		}
	}
	return all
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
	turns [][]sample.Time
	moved func(at sample.Time, came bool) float64    // How far those that left, or came, moved the tested value.
	drift func(at sample.Time, came bool) plan.Drift // And which way.
}

func (r *reference) roll(key plan.Key, limits bool) (out rollCalls) {
	step := r.c.Merge()
	if step < 0 || step == len(r.c.Steps) || !limits {
		return out
	}
	points := r.inputs[step+1][r.keys(step + 1)[0]]
	period := points[1].Time - points[0].Time
	o := &operands{in: r.inputs[step], step: step}
	around := func(at sample.Time, came bool) (with, without sample.Time) {
		if came {
			return at, at - period
		}
		return at - period, at
	}
	isThere := func(k plan.Key, t sample.Time) bool { return t > r.span.From && !math.IsNaN(r.gated(o, k, t)) }
	out.drift = func(at sample.Time, came bool) (drift plan.Drift) {
		with, without := around(at, came)
		for _, k := range o.members {
			stays := func(m plan.Key) bool { return m.Turbine == k.Turbine && m.Feeder == k.Feeder && isThere(m, without) }
			if isThere(k, with) && !isThere(k, without) {
				drift = drift.Or(r.c.Drift(!slices.ContainsFunc(o.members, stays)))
			}
		}
		return drift
	}
	out.moved = func(at sample.Time, came bool) float64 {
		with, without := around(at, came)
		later := r.c.Steps[step+1:]
		if r.c.Steps[step].Op != plan.Take || r.c.Tests[0].Group != "" || slices.ContainsFunc(later, func(s plan.Step) bool {
			return !changes(s) && (s.Op != plan.Rolling || s.Group != "")
		}) || len(slices.DeleteFunc(slices.Clone(later), func(s plan.Step) bool { return !changes(s) })) > 1 {
			return math.Inf(1)
		}
		var all, stayed []float64
		for _, k := range o.members {
			if all = append(all, r.gated(o, k, with)); !math.IsNaN(r.gated(o, k, without)) {
				stayed = append(stayed, r.gated(o, k, with))
			}
		}
		size := math.Abs(apply(&r.c.Steps[step], knownOnly(all)) - apply(&r.c.Steps[step], knownOnly(stayed)))
		if math.IsNaN(size) || at-period <= r.span.From {
			return math.Inf(1)
		}
		for _, s := range later {
			size = perWindow(s, size)
		}
		return size
	}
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
		out.turns, o.members = append(out.turns, turns), append(o.members, k)
	}
	return out
}

// until drops what is not yet known at t.
func (c rollCalls) until(t sample.Time) (out rollCalls) {
	out.moved, out.drift = c.moved, c.drift
	for _, turns := range c.turns {
		n, _ := slices.BinarySearch(turns, t+1)
		out.turns = append(out.turns, turns[:n])
	}
	return out
}

// count returns how many members are there.
func (c rollCalls) count() (n int) {
	for _, turns := range c.turns {
		n += len(turns) % 2
	}
	return n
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

// doubts reports whether members that left or came could be all that puts the findings beyond a test's limit.
func (c rollCalls) doubts(cond *plan.Condition, test *plan.Test, t sample.Time, now []*finding) bool {
	left, came := cond.Doubt(test)
	var over, under float64
	for side, wait := range [...]sample.Time{came, left} {
		var times []sample.Time
		for _, turns := range c.turns {
			for i, at := range turns {
				isUndone := side == 1 && c.until(at).count() == 0 && !c.lacks(c.until(at-1).missing(), t)
				if i%2 != side || t-at >= wait || slices.Contains(times, at) || isUndone {
					continue
				}
				times = append(times, at)
				drift := c.drift(at, side == 0)
				if drift.Up || drift.Down && came > 0 {
					over += c.moved(at, side == 0)
				}
				if drift.Down || drift.Up && came > 0 {
					under += c.moved(at, side == 0)
				}
			}
		}
	}
	return over+under > 0 && !slices.ContainsFunc(now, func(f *finding) bool {
		return test.Check != plan.Below && f.Value-over > test.High || test.Check != plan.Above && f.Value+under < test.Low
	})
}
