package stage

import (
	"math"

	"github.com/windsnap/windsnap/internal/rule/plan"
)

// partial sums up n samples. The zero value holds none. What a and b are depends
// on the aggregate's form.
type partial struct{ n, a, b float64 }

func (p partial) plus(q partial) partial { return partial{p.n + q.n, p.a + q.a, p.b + q.b} }

type form int

const (
	sums    form = iota // a is the sum.
	squares             // a is the sum of squares.
	vectors             // a and b are the sums of sines and cosines. The forms up to here join by adding.
	highest             // a is the highest value.
	lowest              // a is the lowest value.
	largest             // a is the highest absolute value.
	moments             // a is the mean, and b the sum of squared distances from it.
)

// aggregate is a function of many samples that can be worked out in parts.
type aggregate struct {
	fn     plan.Func
	form   form
	signed bool // Directions run from -180 to 180.
	holds  bool // A value counts for as long as it is in force, as in plan.Step.
}

func newAggregate(l *layout, step int) aggregate {
	s := &l.cond.Steps[step]
	g := aggregate{fn: s.Func, signed: l.signed(step), holds: s.Holds}
	g.form = map[plan.Func]form{
		plan.RMS: squares, plan.Max: highest, plan.Min: lowest, plan.Peak: largest, plan.StdDev: moments,
	}[s.Func]
	if s.Wraps && (s.Func == plan.Mean || s.Func == plan.StdDev) {
		g.form = vectors
	}
	return g
}

// add adds a known value to p.
func (g *aggregate) add(p *partial, v float64) {
	one := partial{n: 1, a: v}
	switch g.form {
	case sums:
		p.n, p.a = p.n+1, p.a+v
		return
	case squares:
		p.n, p.a = p.n+1, p.a+float64(v*v)
		return
	case largest:
		one.a = math.Abs(v)
	case vectors:
		one.a, one.b = sincos(v)
	}
	*p = g.join(*p, one)
}

// join returns the partial of p's samples followed by q's.
func (g *aggregate) join(p, q partial) partial {
	n := p.n + q.n
	switch {
	case g.form <= vectors:
		return p.plus(q)
	case p.n == 0:
		return q
	case q.n == 0:
		return p
	case g.form == lowest:
		return partial{n: n, a: min(p.a, q.a)}
	case g.form == moments:
		// Chan's formula: a sum of squares would drown a small spread on a large mean.
		apart := q.a - p.a
		shift := float64(apart*q.n) / n
		return partial{n, p.a + shift, p.b + q.b + float64(float64(apart*shift)*p.n)}
	}
	return partial{n: n, a: max(p.a, q.a)}
}

// joinAll joins each of qs to the same place in ps.
func (g *aggregate) joinAll(ps, qs []partial) {
	qs = qs[:len(ps)]
	if g.form <= vectors {
		for i := range ps {
			ps[i] = ps[i].plus(qs[i])
		}
		return
	}
	for i := range ps {
		ps[i] = g.join(ps[i], qs[i])
	}
}

// value finishes the function. It is unknown for no samples.
func (g *aggregate) value(p partial) float64 {
	switch {
	case p.n == 0:
		return unknown
	case g.form == sums && g.fn == plan.Mean:
		return p.a / p.n
	case g.form == squares:
		return math.Sqrt(p.a / p.n)
	case g.form == moments:
		return math.Sqrt(p.b / p.n)
	case g.form != vectors:
		return p.a
	}
	agreement := length(p.a, p.b) / p.n
	switch {
	case g.fn == plan.StdDev:
		return math.Sqrt(2*max(0, 1-agreement)) / radiansPerDegree
	case agreement < 1e-9: // Opposite directions have no mean.
		return unknown
	}
	return bearing(p.a, p.b, g.signed)
}
