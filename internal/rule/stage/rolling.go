package stage

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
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
	merges  bool

	pane []partial     // By input: the tick under way.
	good []sample.Time // By input: its last known sample.

	head []partial // By key.
	ring []partial // By slot, then key: this block's panes so far, then the last block's tails. Nil before the first sample.
	live []bool    // Like ring: whether the key had input at that tick.

	sampled []sample.Time // By key: the last tick that had a sample. Nil unless the step is hollow.
}

func newRolling(g aggregate, window sample.Time, inputs [][]int, in, out *stream) *rolling {
	panes, keys := int(window/plan.Tick), len(out.keys)
	r := &rolling{
		aggregate: g, in: in, out: out, inputs: inputs, window: window, panes: panes,
		merges: !slices.Equal(in.keys, out.keys) || slices.ContainsFunc(inputs, func(members []int) bool { return len(members) > 1 }),
		pane:   make([]partial, len(in.keys)), good: filled(len(in.keys), never),
		head: make([]partial, keys), live: make([]bool, panes*keys),
	}
	in.sink = r
	return r
}

func (r *rolling) add(t sample.Time, column int, values []float64, restated bool) {
	pane, good := r.pane[column:][:len(values)], r.good[column:][:len(values)]
	for i, v := range values {
		if known(v) && r.in.openSince(column+i, t) <= t {
			if good[i] = t; !restated {
				r.aggregate.add(&pane[i], v)
			}
		}
	}
}

// sumRows does what add would for rows lo up to hi of a float32 run with no flags,
// for n sensors from one in the run. Each sum stays in a register, and is checked once.
func (r *rolling) sumRows(run *sample.Run, lo, hi, sensor, column, n int) {
	pane, good := r.pane[column:][:n], r.good[column:][:n]
	stride, last := 4*run.Sensors, run.Time(hi-1)
	data := run.Values[lo*stride : hi*stride]
	for i := range pane {
		sum := pane[i].a
		for at := 4 * (sensor + i); at+4 <= len(data); at += stride {
			sum += float64(math.Float32frombits(binary.LittleEndian.Uint32(data[at : at+4])))
		}
		if known(finite(sum)) {
			pane[i].n, pane[i].a, good[i] = pane[i].n+float64(hi-lo), sum, last
			continue
		}
		for row := lo; row < hi; row++ {
			r.add(run.Time(row), column+i, []float64{finite(run.Value(row, sensor+i))}, false)
		}
	}
}

// windowsAt puts the tick's panes in a slot of the ring, and returns each key's window.
func (r *rolling) windowsAt(at int) []partial {
	keys := len(r.head)
	if r.ring == nil {
		if !slices.ContainsFunc(r.pane, func(p partial) bool { return p.n > 0 }) {
			return r.head
		}
		r.ring = make([]partial, r.panes*keys)
	}
	panes := r.ring[at*keys:][:keys]
	if !r.merges {
		copy(panes, r.pane)
	} else {
		for key, inputs := range r.inputs {
			panes[key] = partial{}
			for _, i := range inputs {
				panes[key] = r.join(panes[key], r.pane[i])
			}
		}
	}
	r.joinAll(r.head, panes)
	if at+1 == r.panes {
		return r.head
	}
	// The next slot's tail is needed no more, and its pane will overwrite it.
	windows := r.ring[(at+1)*keys:][:keys]
	r.joinAll(windows, r.head)
	return windows
}

func (r *rolling) calculate(t sample.Time) {
	at, keys := slot(t, r.panes), len(r.head)
	wasLive := r.live[at*keys:][:keys]
	if r.holds {
		r.fillPane(t)
	}
	var windows []partial
	if r.sampled == nil {
		windows = r.windowsAt(at)
	} else {
		windows = r.lastPanes(t)
	}
	clear(r.pane)
	for key, inputs := range r.inputs {
		live := false
		for _, i := range inputs {
			live = live || t-r.good[i] < r.in.staleAfter(i) && r.in.openSince(i, t) <= r.good[i]
		}
		full := live && wasLive[key] && r.out.openSince(key, t) <= t-r.window
		wasLive[key] = live
		switch {
		case !full:
			r.out.value[key] = unknown
		case windows[key].n == 0:
			r.out.value[key] = r.held(inputs, t)
		default:
			r.out.value[key] = r.value(windows[key])
		}
	}
	if at+1 == r.panes && r.ring != nil {
		r.endBlock()
	}
}

// fillPane counts the value in force of each input that had no sample in the tick up to t.
func (r *rolling) fillPane(t sample.Time) {
	for i := range r.pane {
		if v := r.in.latest(i, t); r.pane[i].n == 0 && known(v) {
			r.aggregate.add(&r.pane[i], v)
		}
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
	for at := r.panes - 2; at > 0; at-- {
		tails := r.ring[at*keys:][:keys]
		r.joinAll(tails, r.ring[(at+1)*keys:])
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
