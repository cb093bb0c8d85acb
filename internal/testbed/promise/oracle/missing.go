package oracle

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func adds(s plan.Step) bool {
	return s.Func == plan.Total || s.Func == plan.CountAbove || s.Func == plan.CountBelow
}

func changes(s plan.Step) bool { return s.Op == plan.Change || s.Op == plan.Rate }

// total is a total or a count, member by member.
type total struct {
	*Run
	step    int
	spacing sample.Time
	members []*stream
	whiles  [][]*stream // By member: the sensors of its "only while".
}

func (r *Run) total(step int, key api.Key) *total {
	keys := r.Members(step-1, key)
	a := &total{r, step, r.Spacing(step, key), r.streams(step-1, keys), make([][]*stream, len(keys))}
	for i, member := range keys {
		for _, g := range r.While {
			for _, sensor := range r.Sensors(member.Turbine, g.Sensors) {
				a.whiles[i] = append(a.whiles[i], &stream{points: r.Read(0, sensor), gate: sample.Spans{{From: 0, To: sample.Forever}}, stale: r.stale(0, sensor)})
			}
		}
	}
	return a
}

// shares returns what each member adds at t, which is unknown if it lacks data.
func (a *total) shares(t sample.Time) []float64 {
	shares := make([]float64, len(a.members))
	for i, m := range a.members {
		if opened(m.gate, t) <= t || slices.ContainsFunc(a.whiles[i], func(s *stream) bool { return !known(s.latest(t)) }) {
			shares[i] = take(&a.Steps[a.step-1], a.members[i:i+1], t, a.spacing)
		}
	}
	return shares
}

// couldAdd returns the least and the most that a member could add, beside others' shares.
func (a *total) couldAdd(shares []float64) (ends [2]float64) {
	if a.Steps[a.step-1].Func != plan.Total {
		return [2]float64{0, 1}
	}
	widen := func(v float64) {
		if known(v) {
			ends = [2]float64{min(ends[0], v), max(ends[1], v)}
		}
	}
	for _, v := range shares {
		widen(v)
	}
	if !slices.ContainsFunc(a.Steps[:a.step-1], func(s plan.Step) bool { return s.Func != plan.Mean && s.Func != plan.Max && s.Func != plan.Min }) {
		for _, s := range a.Rule.Read {
			widen(a.Catalog.Kinds[s.Kind].Min)
			widen(a.Catalog.Kinds[s.Kind].Max)
		}
	}
	return ends
}

// ofThoseAtBothEnds returns the change in the members that have data at both times.
func (a *total) ofThoseAtBothEnds(from, to sample.Time) (change float64, allAlike bool) {
	then, both := a.shares(from), summary{}
	allAlike = true
	for i, now := range a.shares(to) {
		if allAlike = allAlike && known(now) == known(then[i]); known(now) && known(then[i]) {
			both = both.with(one(now-then[i], false))
		}
	}
	return both.value(&plan.Step{Func: plan.Total}), allAlike
}

// rooms returns the room of each member that ever lacks data, wherever the total is known.
func (a *total) rooms(key api.Key) map[int]*stream {
	sum, rooms := a.stream(a.step, key), map[int]*stream{}
	for at, p := range sum.points {
		shares := a.shares(p.Time)
		ends := a.couldAdd(shares)
		for i, v := range shares {
			if known(v) || !known(p.Value) {
				continue
			}
			if rooms[i] == nil {
				rooms[i] = &stream{gate: sum.gate, stale: usualStale}
				for _, p := range sum.points {
					rooms[i].points = append(rooms[i].points, Point{p.Time, 0 * p.Value})
				}
			}
			rooms[i].points[at].Value = ends[1] - ends[0]
		}
	}
	return rooms
}

// came returns how far the members that came could move a step's output, if it is the change of a total.
func (r *Run) came(step int, key api.Key) func(sample.Time) float64 {
	s, first := &r.Steps[step-1], step-1
	for first > 0 && r.Steps[first-1].Op == plan.Rolling && r.Steps[first-1].Group == "" {
		first--
	}
	var pairs [][2]*stream
	if changes(*s) && first > 0 && adds(r.Steps[first-1]) {
		between, f := r.Steps[first:step-1], plan.Mean
		if slices.ContainsFunc(between, func(s plan.Step) bool { return s.Func != plan.Mean }) {
			f = plan.Max
		}
		for _, now := range r.total(first, key).rooms(key) {
			then := now
			for _, b := range between {
				at := rolling(&plan.Step{Func: f, Window: b.Window}, []*stream{then}, now.gate, r.Span)
				then = &stream{gate: now.gate, stale: usualStale}
				for _, t := range Multiples(tick, r.Span) {
					then.points = append(then.points, Point{t, at(t)})
				}
			}
			if f == plan.Mean {
				now = then
			}
			pairs = append(pairs, [2]*stream{then, now})
		}
	}
	return func(t sample.Time) (sum float64) {
		for _, room := range pairs {
			if less := room[0].latest(t-s.Window) - room[1].latest(t); less > 0 {
				sum += less
			}
		}
		return perWindow(s, sum)
	}
}

// changedHands tells when, within the reach of a change, one member has left a total that is not just rolling steps away, and another has come.
func (r *Run) changedHands(step int, key api.Key) (spans sample.Spans) {
	keys, lag, isNear := []api.Key{key}, sample.Time(0), true
	for at := step - 1; at > 0 && changes(r.Steps[step-1]); at-- {
		s := r.Steps[at-1]
		var members []api.Key
		var came, left sample.Spans
		for _, k := range keys {
			if members = append(members, r.Members(at-1, k)...); isNear || !adds(s) {
				continue
			}
			for _, absences := range r.total(at, k).absences() {
				var comes, leaves sample.Spans
				reach := lag + r.Steps[step-1].Window
				for _, away := range absences {
					comes = comes.Add(sample.Span{From: away.To, To: away.To + reach})
					if away.From > r.Span.From {
						leaves = leaves.Add(sample.Span{From: away.From, To: min(away.From+reach, away.To+lag)})
					}
				}
				for _, pair := range [][2]sample.Spans{{comes, left}, {leaves, came}} {
					spans = spans.Union(pair[0].Minus(pair[0].Minus(pair[1])))
				}
				came, left = came.Union(comes), left.Union(leaves)
			}
		}
		keys, lag, isNear = members, lag+s.Window, isNear && s.Op == plan.Rolling && s.Group == ""
	}
	return spans
}

// absences returns, for each member, the times from each output that lacks it until the next that has it.
func (a *total) absences() []sample.Spans {
	all, since := make([]sample.Spans, len(a.members)), a.Span.From
	for _, t := range Multiples(a.spacing, a.Span) {
		for i, share := range a.shares(t) {
			if !known(share) {
				all[i] = all[i].Add(sample.Span{From: since, To: t + a.spacing - 1})
			}
		}
		since = t + a.spacing - 1
	}
	return all
}

// filledIn returns the run twice: with the members that a total or a count lacks as low as they could be, and as high.
func (r *Run) filledIn() []*Run {
	sides := []*Run{{Rule: r.Rule, Span: r.Span, filled: true}, {Rule: r.Rule, Span: r.Span, filled: true}}
	for side, f := range sides {
		first, outputs := slices.IndexFunc(r.Steps, adds)+1, map[api.Stream][]Point{}
		f.Read = func(step int, key api.Key) []Point {
			if step < first {
				return r.Read(step, key)
			}
			id := api.Stream{Step: step, Key: key}
			if outputs[id] == nil {
				outputs[id] = f.Outputs(step, key, r.Span)
				f.fill(r, sides[1-side], id, side, outputs[id])
			}
			return outputs[id]
		}
	}
	return sides
}

// fill moves a step's outputs to one side, by what missing members could add. They are
// unknown where those of the plain run are.
func (r *Run) fill(plain, other *Run, id api.Stream, side int, outputs []Point) {
	var move func(sample.Time) float64
	if adds(r.Steps[id.Step-1]) {
		a := r.total(id.Step, id.Key)
		move = func(t sample.Time) float64 {
			shares := a.shares(t)
			each := a.couldAdd(shares)[side]
			return each * float64(len(slices.DeleteFunc(shares, known)))
		}
	} else {
		s, came, crossed := &r.Steps[id.Step-1], plain.came(id.Step, id.Key), plain.changedHands(id.Step, id.Key)
		move = func(t sample.Time) float64 {
			by := float64(2*side-1) * came(t)
			if then := t - s.Window; crossed.Meets(sample.Span{From: t - 1, To: t}) {
				by += perWindow(s, r.stream(id.Step-1, id.Key).latest(then)-other.stream(id.Step-1, id.Key).latest(then))
			}
			return by
		}
	}
	for i, p := range plain.Read(id.Step, id.Key) {
		if outputs[i].Value += move(p.Time); !known(p.Value) {
			outputs[i].Value = unknown
		}
	}
}
