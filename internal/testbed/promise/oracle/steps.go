package oracle

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Outputs calculates a step, counted from 1, for one key over a span.
func (r *Run) Outputs(step int, key api.Key, span sample.Span) []Point {
	s, spacing := &r.Steps[step-1], r.Spacing(step, key)
	members := r.streams(step-1, r.Members(step-1, key))
	var at func(t sample.Time) float64
	switch {
	case s.Op == plan.Take:
		at = func(t sample.Time) float64 { return take(s, members, t, spacing) }
	case s.Op == plan.Rolling:
		at = rolling(s, members, r.gate(key), span)
	case s.Op == plan.Change, s.Op == plan.Rate:
		at = r.change(step, key, members[0])
	case s.Peers != "":
		peers := r.streams(step-1, r.Peers(step, key))
		at = func(t sample.Time) float64 { return subtract(s, members[0].latest(t), median(s.Wraps, peers, t)) }
	default:
		other := r.stream(0, r.partner(step, key))
		at = func(t sample.Time) float64 {
			return subtract(s, members[0].chosen("", s.Wraps, t, spacing), other.latest(t)*s.Scale+s.Shift)
		}
	}
	var out []Point
	for _, t := range Multiples(spacing, span) {
		v := at(t)
		if math.IsInf(v, 0) {
			v = unknown
		} else if s.Wraps && s.Func == plan.Mean && r.signed(step) {
			v = minus(true, v, 0)
		}
		out = append(out, Point{t, v})
	}
	return out
}

// chosen is the value that a stream gives to the output at t, so that no spike falls between two.
func (s *stream) chosen(f plan.Func, wraps bool, t, spacing sample.Time) float64 {
	choice, best, before := s.latest(t), math.Inf(-1), s.latest(t-spacing)
	for _, p := range slices.Backward(s.recent(t)) {
		if p.Time <= t-spacing {
			break
		}
		var score float64
		switch {
		case f == plan.Max, f == plan.CountAbove:
			score = p.Value
		case f == plan.Min, f == plan.CountBelow:
			score = -p.Value
		case known(before):
			score = math.Abs(minus(wraps, p.Value, before))
		}
		if known(p.Value) && score > best {
			choice, best = p.Value, score
		}
	}
	return choice
}

func take(s *plan.Step, members []*stream, t, spacing sample.Time) float64 {
	var values []float64
	var all summary
	var count float64
	for _, m := range members {
		if v := m.chosen(s.Func, s.Wraps, t, spacing); known(v) {
			values, all = append(values, v), all.with(one(v, s.Wraps))
			if s.Rounds {
				v = m.round(t, v, s.Limit)
			}
			if s.Func == plan.CountAbove && v > s.Limit || s.Func == plan.CountBelow && v < s.Limit {
				count++
			}
		}
	}
	switch {
	case len(values) == 0, s.Func == plan.Spread && len(values) == 1:
		return unknown
	case s.Func == plan.CountAbove, s.Func == plan.CountBelow:
		return count
	case s.Func == plan.Spread:
		values = inOrder(s.Wraps, values)
		return values[len(values)-1] - values[0]
	}
	return all.value(s)
}

func rolling(s *plan.Step, members []*stream, gate sample.Spans, span sample.Span) func(sample.Time) float64 {
	// Pane i has the good samples of the 100 ms up to first + i ticks.
	first := span.From/tick*tick - s.Window
	panes := make([]summary, (span.To-first)/tick+1)
	for _, m := range members {
		for _, p := range m.points[m.through(first):m.through(span.To/tick*tick)] {
			if pane := &panes[(p.Time-first+tick-1)/tick]; known(p.Value) {
				*pane = pane.with(one(p.Value, s.Wraps))
			}
		}
		for i := 1; s.Holds && i < len(panes); i++ {
			t := first + sample.Time(i)*tick
			sampled := slices.ContainsFunc(m.points[m.through(t-tick):m.through(t)], func(p Point) bool { return known(p.Value) })
			if v := m.latest(t); known(v) && !sampled {
				panes[i] = panes[i].with(one(v, s.Wraps))
			}
		}
	}
	// In blocks as long as the window, any window is the end of one block and the start of the next.
	length, starts, ends := int(s.Window/tick), slices.Clone(panes), panes
	for i := range panes {
		if i%length > 0 {
			starts[i] = starts[i-1].with(starts[i])
		}
		if back := len(panes) - 1 - i; i > 0 && (back+1)%length > 0 {
			ends[back] = ends[back].with(ends[back+1])
		}
	}
	live := func(t sample.Time) bool {
		return slices.ContainsFunc(members, func(m *stream) bool {
			return slices.ContainsFunc(m.recent(t), func(p Point) bool { return known(p.Value) })
		})
	}
	return func(t sample.Time) float64 {
		if opened(gate, t) > t-s.Window || !live(t) || !live(t-s.Window) {
			return unknown
		}
		last := int((t - first) / tick)
		all := starts[last]
		if (last+1)%length > 0 {
			all = ends[last+1-length].with(all)
		}
		if all.n == 0 {
			for _, m := range members {
				if v := m.latest(t); known(v) {
					all = all.with(one(v, s.Wraps))
				}
			}
		}
		return all.value(s)
	}
}

func (r *Run) change(step int, key api.Key, in *stream) func(sample.Time) float64 {
	s := &r.Steps[step-1]
	var counted *total
	if step > 1 && adds(r.Steps[step-2]) && !r.filled {
		counted = r.total(step-1, key)
	}
	var falls []sample.Time
	if s.Counter {
		falls = in.falls(r.Span)
	}
	return func(t sample.Time) float64 {
		v := minus(s.Wraps, in.latest(t), in.latest(t-s.Window))
		next, _ := slices.BinarySearch(falls, t-s.Window+1)
		fell := next < len(falls) && falls[next] <= t
		if opened(in.gate, t) > t-s.Window || !known(v) || fell {
			return unknown
		}
		if counted != nil {
			if ofSome, allAlike := counted.ofThoseAtBothEnds(t-s.Window, t); !allAlike {
				v = ofSome
			}
		}
		return perWindow(s, v)
	}
}

// falls lists the ticks at which the latest value is below the last one that was known at a tick.
func (s *stream) falls(span sample.Span) (times []sample.Time) {
	last := unknown
	for _, t := range Multiples(tick, span) {
		v := s.latest(t)
		if v < last {
			times = append(times, t)
		}
		if known(v) {
			last = v
		}
	}
	return times
}

// perWindow makes a change into a rate, if the step is one.
func perWindow(s *plan.Step, change float64) float64 {
	if s.Op == plan.Rate {
		return change / s.Window.Seconds() * s.Per.Seconds()
	}
	return change
}

// partner returns the second sensor that a step pairs a key with.
func (r *Run) partner(step int, key api.Key) api.Key {
	own, others := r.Keys(step-1, api.Key{Turbine: key.Turbine}), r.Sensors(key.Turbine, r.Steps[step-1].Other)
	switch len(others) {
	case 1:
		return others[0]
	case len(own):
		return others[slices.Index(own, key)]
	}
	if i := slices.IndexFunc(others, func(k api.Key) bool { return k.Sensor == key.Sensor }); i >= 0 {
		return others[i]
	}
	return api.Key{Turbine: key.Turbine}
}

func subtract(s *plan.Step, value, reference float64) float64 {
	v := minus(s.Wraps, value, reference)
	if s.Op == plan.Difference {
		v = math.Abs(v)
	}
	if s.Percent {
		return 100 * v / math.Abs(reference)
	}
	return v
}

// minus subtracts. Directions go the short way round.
func minus(wraps bool, a, b float64) float64 {
	if !wraps {
		return a - b
	}
	return a - b - 360*math.Ceil((a-b-180)/360)
}

func median(wraps bool, peers []*stream, t sample.Time) float64 {
	var values []float64
	for _, p := range peers {
		if v := p.latest(t); known(v) {
			values = append(values, v)
		}
	}
	if len(values) < 3 {
		return unknown
	}
	values = inOrder(wraps, values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// inOrder sorts values. Directions are laid out along the shortest arc that holds them all.
func inOrder(wraps bool, values []float64) []float64 {
	if wraps {
		for i, v := range values {
			values[i] = v - 360*math.Floor(v/360)
		}
	}
	slices.Sort(values)
	n, start := len(values), 0
	if wraps {
		for _, v := range values[:n] {
			values = append(values, v+360)
		}
		for i := range n {
			if values[i+n-1]-values[i] < values[start+n-1]-values[start] {
				start = i
			}
		}
	}
	return values[start : start+n]
}

// summary is enough of some values to give any function of them.
type summary struct {
	n, sum, low, high float64
	scatter           float64 // The sum of squared distances from the mean.
	east, north       float64 // The sum of unit vectors, for directions.
}

func one(v float64, wraps bool) summary {
	s := summary{n: 1, sum: v, low: v, high: v}
	if wraps {
		s.east, s.north = math.Sincos(v * math.Pi / 180)
	}
	return s
}

func (a summary) with(b summary) summary {
	if a.n == 0 {
		return b
	} else if b.n == 0 {
		return a
	}
	apart := a.sum/a.n - b.sum/b.n
	return summary{
		n: a.n + b.n, sum: a.sum + b.sum, low: min(a.low, b.low), high: max(a.high, b.high),
		scatter: a.scatter + b.scatter + apart*apart*a.n*b.n/(a.n+b.n), east: a.east + b.east, north: a.north + b.north,
	}
}

// value gives a step's function. A mean direction runs from 0 to 360.
func (a summary) value(s *plan.Step) float64 {
	mean, length := a.sum/a.n, math.Hypot(a.east, a.north)/a.n
	switch {
	case a.n == 0, s.Wraps && s.Func == plan.Mean && length < 1e-9:
		return unknown
	case s.Wraps && s.Func == plan.Mean:
		return math.Mod(math.Atan2(a.east, a.north)*180/math.Pi+360, 360)
	case s.Wraps && s.Func == plan.StdDev:
		return math.Sqrt(2*max(0, 1-length)) * 180 / math.Pi
	}
	switch s.Func {
	case plan.Max:
		return a.high
	case plan.Min:
		return a.low
	case plan.Total:
		return a.sum
	case plan.Peak:
		return max(a.high, -a.low)
	case plan.RMS:
		return math.Sqrt(a.scatter/a.n + mean*mean)
	case plan.StdDev:
		return math.Sqrt(a.scatter / a.n)
	}
	return mean
}

// signed reports whether a step's mean direction runs from -180 to 180.
func (r *Rule) signed(step int) bool {
	return r.Catalog.Kinds[r.Read[0].Kind].Min < 0 ||
		slices.ContainsFunc(r.Steps[:step], func(s plan.Step) bool { return s.Op != plan.Take && s.Op != plan.Rolling })
}

// Agree reports whether two values of a step, or of a sensor at step 0, differ only by rounding.
func (r *Rule) Agree(step int, a, b float64) bool {
	if step == 0 || !known(a) || !known(b) {
		return a == b || !known(a) && !known(b)
	}
	s, tolerance := &r.Steps[step-1], 1e-9
	if s.Wraps || s.Func == plan.StdDev {
		tolerance = 1e-5 // A square root near zero halves the digits.
	}
	// Two ways of rounding may put a direction at opposite ends of its range.
	seam := s.Wraps && math.Abs(math.Remainder(a, 180)) <= tolerance
	return math.Abs(minus(seam, a, b)) <= tolerance*max(1, math.Abs(a))
}
