package main

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Rules returns the conditions of a scenario.
func Rules(scenario string, cat *catalog.Catalog) (out []*plan.Condition) {
	for _, r := range must.Get(story.New(scenario, story.Options{Seed: 7})).Rules {
		out = append(out, &lang.Check(r.Text, cat, nil).Plan.Condition)
	}
	return out
}

// Engine runs a lane's rules with shared panes and windows. It has no episodes, gates or quality: a value beyond
// the tightest limit only counts a wake-up of the exact detector. A gated window is kept apart, as if always open.
type Engine struct {
	n, sum, sq, hi, lo [2][]float64 // Panes by sensor: the tick that this frame ends, and the next.
	last               []int64
	kinds              []*kindRules
	Eager              bool // Work out every window at every tick. Otherwise only the panes' range is checked.
	Wakes, Unsteady    int
	Limits, Windows    int
	Keys, Bytes        int
}

type limits struct{ low, high float64 }

type kindRules struct {
	kind         sample.KindID
	first, count int
	raw, all     limits
	windows      []*window
}

type windowKey struct {
	fn             plan.Func
	panes          int
	grouped, gated bool
}

type cell struct{ n, a float64 }

type window struct {
	windowKey
	limits
	at         int
	head, ring []cell
}

var open = limits{math.Inf(-1), math.Inf(1)}

func (l *limits) add(c *plan.Condition) {
	for _, t := range c.Tests {
		if t.Check == plan.Above || t.Check == plan.Outside {
			l.high = min(l.high, t.High)
		}
		if t.Check == plan.Below || t.Check == plan.Outside {
			l.low = max(l.low, t.Low)
		}
	}
}

func NewEngine(cat *catalog.Catalog, l *Lane, rules []*plan.Condition, eager bool) *Engine {
	e := &Engine{Eager: eager, last: make([]int64, len(l.Sensors))}
	for _, a := range []*[2][]float64{&e.n, &e.sum, &e.sq, &e.hi, &e.lo} {
		a[0], a[1] = make([]float64, len(l.Sensors)), make([]float64, len(l.Sensors))
	}
	for _, c := range rules {
		if c.Turbines != nil && !slices.Contains(c.Turbines[1], l.T.ID) {
			continue
		}
		for _, s := range c.Read {
			kind := &cat.Kinds[s.Kind]
			if l.Protocol != Table && sim.Site.Protocol(kind.Component) != l.Protocol {
				continue
			}
			i := slices.IndexFunc(e.kinds, func(k *kindRules) bool { return k.kind == s.Kind })
			if i < 0 {
				i, e.kinds = len(e.kinds), append(e.kinds, &kindRules{kind: s.Kind, first: l.First[s.Kind], count: kind.Count, raw: open, all: open})
			}
			k := e.kinds[i]
			k.all.add(c)
			e.Limits++
			if len(c.Steps) == 0 || c.Steps[0].Op != plan.Rolling {
				k.raw.add(c)
				continue
			}
			key := windowKey{c.Steps[0].Func, int(c.Steps[0].Window / plan.Tick), c.Steps[0].Group != "" && k.count > 1, len(c.While) > 0}
			j := slices.IndexFunc(k.windows, func(w *window) bool { return w.windowKey == key })
			if j < 0 {
				keys := k.count
				if key.grouped {
					keys = 1
				}
				j, k.windows = len(k.windows), append(k.windows, &window{windowKey: key, limits: open, head: make([]cell, keys), ring: make([]cell, keys*(key.panes+1))})
				e.Windows, e.Keys, e.Bytes = e.Windows+1, e.Keys+keys, e.Bytes+16*keys*key.panes
			}
			k.windows[j].add(c)
		}
	}
	return e
}

// Take checks a frame's times, sums it into panes, and closes the tick that ends in it.
func (e *Engine) Take(f *Frame, room []float64) {
	values, edge := f.Values(room), uint32(1e8-f.Base%1e8)
	e.turn()
	i := 0
	for s, c := range f.Count {
		end, last := i+int(c), e.last[s]
		n, sum, sq, hi, lo, upTo := e.n[0][s], e.sum[0][s], e.sq[0][s], e.hi[0][s], e.lo[0][s], edge
		for side := range 2 {
			for ; i < end && f.Dt[i] <= upTo; i++ {
				v, t := values[i], f.Base+int64(f.Dt[i])
				if uint64(t-last-1) > 15e7 {
					e.Unsteady++
				}
				n, sum, sq, hi, lo, last = n+1, sum+v, sq+float64(v*v), max(hi, v), min(lo, v), t
			}
			e.n[side][s], e.sum[side][s], e.sq[side][s], e.hi[side][s], e.lo[side][s] = n, sum, sq, hi, lo
			n, sum, sq, hi, lo, upTo = 0, 0, 0, open.low, open.high, math.MaxUint32
		}
		e.last[s] = last
	}
	e.judge()
}

func (e *Engine) judge() {
	for _, k := range e.kinds {
		hi, lo, l := slices.Max(e.hi[0][k.first:][:k.count]), slices.Min(e.lo[0][k.first:][:k.count]), k.all
		if e.Eager {
			l = k.raw
			for _, w := range k.windows {
				e.tick(k, w)
			}
		}
		if hi >= l.high || lo <= l.low {
			e.Wakes++
		}
	}
}

// tick has stage.rolling's arithmetic: a head, and tails that are summed backwards.
func (e *Engine) tick(k *kindRules, w *window) {
	ns, as, adds, high := e.n[0][k.first:][:k.count], e.sum[0][k.first:][:k.count], true, w.high
	switch w.fn {
	case plan.Mean:
	case plan.RMS:
		as, high = e.sq[0][k.first:][:k.count], high*high
	default:
		as, adds = e.hi[0][k.first:][:k.count], false
	}
	var one [2]float64
	if w.grouped {
		for i := range ns {
			one[0], one[1] = one[0]+ns[i], one[1]+as[i]
		}
		if !adds {
			one[1] = slices.Max(as)
		}
		ns, as = one[:1], one[1:]
	}
	keys := len(w.head)
	pane, tail := w.ring[w.at*keys:][:keys], w.ring[(w.at+1)*keys:][:keys]
	for i := range w.head {
		h, p := &w.head[i], cell{ns[i], as[i]}
		pane[i] = p
		var v float64
		if adds {
			h.n, h.a = h.n+p.n, h.a+p.a
			v = (tail[i].a + h.a) / (tail[i].n + h.n)
		} else {
			h.a = max(h.a, p.a)
			v = max(h.a, tail[i].a)
		}
		if v >= high || v <= w.low {
			e.Wakes++
		}
	}
	if w.at++; w.at < w.panes {
		return
	}
	for i := (w.panes-1)*keys - 1; i >= keys; i-- {
		if c, next := &w.ring[i], w.ring[i+keys]; adds {
			c.n, c.a = c.n+next.n, c.a+next.a
		} else {
			c.a = max(c.a, next.a)
		}
	}
	w.at = 0
	clear(w.head)
}

func (e *Engine) turn() {
	e.n[0], e.n[1], e.sum[0], e.sum[1], e.sq[0], e.sq[1] = e.n[1], e.n[0], e.sum[1], e.sum[0], e.sq[1], e.sq[0]
	e.hi[0], e.hi[1], e.lo[0], e.lo[1] = e.hi[1], e.hi[0], e.lo[1], e.lo[0]
}

// TakeRuns is Take for runs of whole kinds. It returns the number of samples.
func (e *Engine) TakeRuns(l *Lane, runs []byte, from sample.Time) (samples int) {
	e.turn()
	for s := range e.n[1] {
		e.n[1][s], e.sum[1][s], e.sq[1][s], e.hi[1][s], e.lo[1][s] = 0, 0, 0, open.low, open.high
	}
	for r := range sample.Runs(runs) {
		first, n, split := l.First[r.Kind], r.Sensors, r.RowsThrough(from-from%1e8+1e8)
		samples += n * r.Count
		for side, data := range [2][]byte{r.Values[:4*n*split], r.Values[4*n*split:]} {
			rows := float64(len(data) / (4 * n))
			for s := first; s < first+n && rows > 0; s++ {
				sum, sq, hi, lo := e.sum[side][s], e.sq[side][s], e.hi[side][s], e.lo[side][s]
				for at := 4 * (s - first); at+4 <= len(data); at += 4 * n {
					v := float64(math.Float32frombits(le.Uint32(data[at : at+4])))
					sum, sq, hi, lo = sum+v, sq+float64(v*v), max(hi, v), min(lo, v)
				}
				e.n[side][s] += rows
				e.sum[side][s], e.sq[side][s], e.hi[side][s], e.lo[side][s] = sum, sq, hi, lo
			}
		}
	}
	e.judge()
	return samples
}
