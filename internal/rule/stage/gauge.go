package stage

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// The range of a whole group is too coarse near a limit: noise crosses one that its mean is far from.
// A Gauge follows a window of each sensor in a few blocks, for all the rules that begin with the same step.
// It gives only bounds, so it need not add in the order that steps do.
//
//	blocks    | fading | sure | sure | sure | head | push |
//	windows        [--------------------------------]          of the push's first tick,
//	                     [--------------------------------]    and of its last

// blocksAWindow sets how close a gauge's bounds are: within about this part of its samples' range.
const blocksAWindow = 16

// sum is of some known values. Restated ones count only for its range.
type sum struct {
	n, total float64
	Range
}

func noSum() sum { return sum{Range: NoValues()} }

func (s *sum) add(o *sum) {
	s.n, s.total = s.n+o.n, s.total+o.total
	if o.Low < s.Low {
		s.Low = o.Low
	}
	if o.High > s.High {
		s.High = o.High
	}
}

// Sums is one push of a group, summed up by sensor for all its gauges.
type Sums struct {
	values  []sum
	squares []float64
	row     []float64
}

// Take starts afresh with some encoded runs.
func (s *Sums) Take(runs []byte, sensors int) {
	if len(s.values) != sensors {
		*s = Sums{make([]sum, sensors), make([]float64, sensors), make([]float64, sensors)}
	}
	reset(s.values)
	clear(s.squares)
	for run := range sample.Runs(runs) {
		first := min(run.First, sensors)
		row := s.row[:min(run.Sensors, sensors-first)]
		values, squares := s.values[first:][:len(row)], s.squares[first:][:len(row)]
		for cell := 0; cell < run.Count*run.Sensors; cell += run.Sensors {
			decode(row, run, cell)
			for i, v := range row {
				var flags sample.Quality
				if run.Quality != nil {
					flags = sample.Quality(run.Quality[cell+i])
				}
				switch {
				case !known(v) || flags&(sample.Bad|sample.Uncertain) != 0:
				case flags&sample.Restated != 0:
					values[i].add(&sum{0, 0, Range{v, v}})
				default:
					values[i].add(&sum{1, v, Range{v, v}})
					squares[i] += v * v
				}
			}
		}
	}
}

func reset(sums []sum) {
	for i := range sums {
		sums[i] = noSum()
	}
}

// Scale says what a Gauge follows. Tasks whose scales are equal share one. The zero Scale is none.
type Scale struct {
	sensors Members // Those that are read.
	merged  bool
	// These are the first step's, if it follows that.
	op                 plan.Op
	fn                 plan.Func
	window, reach, per sample.Time
	// averages says that an output is the mean of all samples in the window, or of their squares.
	averages bool
}

// Window returns how much of a task's Settling the gauge's own bounds take account of.
func (s Scale) Window() sample.Time { return s.window }

// Scale returns one that bounds a group's part in the task more closely than its range does, and the Calm for those bounds.
// The task must have a Calm.
func (t *Task) Scale(g sample.Group) (s Scale, _ *Calm) {
	count, calm := 0, &Calm{t.cond.Steps, t.detector.low, t.detector.high}
	for _, key := range t.read {
		if key.Turbine == g.Turbine && key.Kind == g.Kind {
			s.sensors, count = s.sensors.with(key.Sensor-1), count+1
		}
	}
	if count > 0 && len(t.steps) > 0 {
		first := &t.cond.Steps[0]
		// Another turbine's gate can keep a window open, which then has only some of this one's samples.
		hasAll := len(t.cond.While) == 0 || first.Group == "" || first.Group == plan.Turbine
		s.averages = first.Op == plan.Rolling && (first.Func == plan.Mean || first.Func == plan.RMS) && !first.Holds && hasAll
		if s.averages || !staysWithin(first) && first.Func != plan.Peak {
			s.merged, s.op, s.fn, s.window, s.reach, s.per = first.Group != "", first.Op, first.Func, first.Window, t.cond.Reach(0), first.Per
			calm.steps = calm.steps[1:]
			return s, calm
		}
	}
	if count == 0 || count == t.cat.Kinds[g.Kind].Count {
		return Scale{}, nil
	}
	s.merged = true
	return s, calm
}

// Gauge bounds the outputs of a step, or the values of some sensors. Its sums are by key: a sensor, or all together.
type Gauge struct {
	Scale
	step    plan.Step
	read    []int // Sensors.
	from    sample.Time
	blocks  []block // The first few are fading.
	fadings int
	head    block
	spare   []sum
	// sure and fading are those blocks' sums. push is the latest.
	sure, fading, push []sum
	// By sensor that is read: these have its last known value, with the latest push and without.
	latest, earlier []Range
}

type block struct {
	span sample.Span
	sums []sum
}

// NewGauge returns one of input after some time.
func NewGauge(s Scale, from sample.Time) *Gauge {
	g := &Gauge{Scale: s, step: plan.Step{Op: s.op, Func: s.fn, Window: s.window, Per: s.per}, from: from}
	for sensor := range 8 * len(s.sensors) {
		if s.sensors.has(sensor) {
			g.read, g.latest = append(g.read, sensor), append(g.latest, NoValues())
		}
	}
	keys := len(g.read)
	g.earlier = slices.Clone(g.latest)
	if s.merged {
		keys = 1
	}
	g.sure, g.fading, g.push = filled(keys, noSum()), filled(keys, noSum()), filled(keys, noSum())
	g.head = block{sample.Span{From: from, To: from}, filled(keys, noSum())}
	return g
}

// Take takes the next push, and returns a range that has every known output in its span.
func (g *Gauge) Take(sums *Sums, span sample.Span) Range {
	reset(g.push)
	for i, sensor := range g.read {
		one := sums.values[sensor]
		if g.averages && g.fn == plan.RMS && one.Low <= one.High {
			sizes := outputsOf(&g.step, one.Range)
			one.total, one.Range = sums.squares[sensor], Range{sizes.Low * sizes.Low, sizes.High * sizes.High}
		}
		g.push[min(i, len(g.push)-1)].add(&one)
		if g.earlier[i] = g.latest[i]; one.Low <= one.High {
			g.latest[i] = one.Range
		}
	}
	if g.reach == 0 {
		return g.push[0].Range
	}
	g.moveOn(span)
	out := NoValues()
	for key := range g.push {
		sure, maybe := g.sure[key], g.fading[key]
		sure.add(&g.head.sums[key])
		maybe.add(&g.push[key])
		g.head.sums[key].add(&g.push[key])
		out = out.Hull(g.bound(key, &sure, &maybe))
	}
	switch g.head.span.To = span.To; {
	case span.From-g.reach < g.from:
		return AllValues()
	case g.averages && g.fn == plan.RMS && out.Low <= out.High:
		return Range{math.Sqrt(max(0, out.Low)), math.Sqrt(out.High)}
	}
	return out
}

// moveOn sorts the blocks for the windows that end in a span.
func (g *Gauge) moveOn(span sample.Span) {
	window := g.reach
	if g.averages {
		window = g.window
	}
	isStale := g.head.span.Len() > 0 && (g.head.span.Len() >= window/blocksAWindow || g.head.span.From < span.To-window)
	if isStale {
		g.blocks = append(g.blocks, g.head)
		g.head, g.spare = block{sample.Span{From: span.From, To: span.From}, append(g.spare[:0], g.push...)}, nil
		reset(g.head.sums)
	}
	for len(g.blocks) > 0 && g.blocks[0].span.To <= span.From-window {
		g.spare, isStale = g.blocks[0].sums, true
		g.blocks = slices.Delete(g.blocks, 0, 1)
	}
	if !isStale && (g.fadings == len(g.blocks) || g.blocks[g.fadings].span.From >= span.To-window) {
		return
	}
	reset(g.sure)
	reset(g.fading)
	g.fadings = 0
	for _, b := range g.blocks {
		into := g.sure
		if b.span.From < span.To-window {
			into, g.fadings = g.fading, g.fadings+1
		}
		for key := range into {
			into[key].add(&b.sums[key])
		}
	}
}

// bound is of one key, whose windows have all of some samples, and any of some others.
func (g *Gauge) bound(key int, sure, maybe *sum) Range {
	values := sure.Hull(maybe.Range)
	if g.averages && sure.n == 0 { // An empty window goes by the latest values.
		for _, earlier := range g.earlier[key:][:len(g.read)/len(g.push)] {
			values = values.Hull(earlier)
		}
	}
	slack, isSafe := values.rounding()
	switch {
	case values.Low > values.High:
		return values
	case !isSafe:
		return AllValues()
	case !g.averages:
		return outputsOf(&g.step, values.widened(slack))
	case sure.n == 0:
		return values.widened(slack)
	}
	without, with := sure.total/sure.n, (sure.total+maybe.total)/(sure.n+maybe.n)
	means := Range{min(without, with), max(without, with)}
	if maybe.Low < maybe.High {
		// At worst each of the others is at an end of their range, and a window has those of one end alone.
		highs := min(max((maybe.total-maybe.n*maybe.Low)/(maybe.High-maybe.Low), 0), maybe.n)
		lows := maybe.n - highs
		means = means.Hull(Range{(sure.total + lows*maybe.Low) / (sure.n + lows), (sure.total + highs*maybe.High) / (sure.n + highs)})
	}
	return means.widened(slack)
}

// Clone returns a gauge that can take other pushes than this one does.
func (g *Gauge) Clone() *Gauge {
	own := *g
	own.blocks, own.head.sums, own.spare = slices.Clone(g.blocks), slices.Clone(g.head.sums), nil
	for i := range own.blocks {
		own.blocks[i].sums = slices.Clone(own.blocks[i].sums)
	}
	own.sure, own.fading, own.push = slices.Clone(g.sure), slices.Clone(g.fading), slices.Clone(g.push)
	own.latest, own.earlier = slices.Clone(g.latest), slices.Clone(g.earlier)
	return &own
}
