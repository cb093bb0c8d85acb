package stage

import (
	"github.com/windsnap/windsnap/internal/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// rolling aggregates a window of panes, each one tick long.
//
// Time is cut into blocks as long as the window, at its multiples. A window is then
// the tail of one block and the head of the next. Tails are summed backwards once
// a block is over, and the head grows as panes come, so an output costs three joins
// and holds no trace of any sample outside its window.
type rolling struct {
	aggregate
	in, out *stream
	inputs  [][]int
	window  sample.Time
	panes   int

	pane []partial     // By input: the tick under way.
	good []sample.Time // By input: its last known sample.

	head []partial // By key.
	ring []partial // By slot, then key: this block's panes so far, then the last block's tails.
	live []bool    // Like ring: whether the key had input at that tick.
}

func newRolling(l *layout, step int, in, out *stream) *rolling {
	window := l.cond.Steps[step].Window
	panes, keys := int(window/plan.Tick), len(out.keys)
	r := &rolling{
		aggregate: newAggregate(l, step), in: in, out: out, inputs: l.levels[step].inputs, window: window, panes: panes,
		pane: make([]partial, len(in.keys)), good: filled(len(in.keys), never),
		head: make([]partial, keys), ring: make([]partial, panes*keys), live: make([]bool, panes*keys),
	}
	in.sink = r
	return r
}

func (r *rolling) add(t sample.Time, column int, values []float64, restated bool) {
	pane, good := r.pane[column:][:len(values)], r.good[column:][:len(values)]
	if r.form == sums && r.in.gates == nil && !restated {
		for i, v := range values {
			if known(v) {
				pane[i].n++
				pane[i].a += v
				good[i] = t
			}
		}
		return
	}
	for i, v := range values {
		if known(v) && r.in.openSince(column+i, t) <= t {
			if good[i] = t; !restated {
				r.aggregate.add(&pane[i], v)
			}
		}
	}
}

func (r *rolling) calculate(t sample.Time) {
	at, keys := slot(t, r.panes), len(r.head)
	ring, wasLive := r.ring[at*keys:], r.live[at*keys:]
	for key, inputs := range r.inputs {
		var pane partial
		live := false
		for _, i := range inputs {
			pane, r.pane[i] = r.join(pane, r.pane[i]), partial{}
			live = live || t-r.good[i] < plan.Stale && r.in.openSince(i, t) <= r.good[i]
		}
		ring[key], r.head[key] = pane, r.join(r.head[key], pane)
		window := r.head[key]
		if at+1 < r.panes {
			window = r.join(ring[keys+key], window)
		}
		full := live && wasLive[key] && r.out.openSince(key, t) <= t-r.window
		wasLive[key] = live
		switch {
		case !full:
			r.out.value[key] = unknown
		case window.n == 0:
			r.out.value[key] = r.held(inputs, t)
		default:
			r.out.value[key] = r.value(window)
		}
	}
	if at+1 == r.panes {
		r.endBlock()
	}
}

// held aggregates the latest values, for a window in which nothing changed.
func (r *rolling) held(inputs []int, t sample.Time) float64 {
	var p partial
	for _, i := range inputs {
		if v := r.in.latest(i, t); known(v) {
			r.aggregate.add(&p, v)
		}
	}
	return r.value(p)
}

func (r *rolling) endBlock() {
	keys := len(r.head)
	for i := len(r.ring) - keys - 1; i >= keys; i-- {
		r.ring[i] = r.join(r.ring[i], r.ring[i+keys])
	}
	clear(r.head)
}

func (r *rolling) idle(span sample.Span) {
	if span.Len() >= r.window {
		clear(r.head)
		clear(r.ring)
		clear(r.live)
		return
	}
	for t := span.From + plan.Tick; t <= span.To; t += plan.Tick {
		r.calculate(t)
	}
}
