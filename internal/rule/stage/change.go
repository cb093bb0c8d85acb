package stage

import (
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// pageRows is how many of a delay's rows are allocated together. That is whole pages of memory, so none is wasted.
const pageRows = 1024

// delay holds a row of values for each tick of a window. An hour's can take 100 MB, so
// its pages are made as time reaches them, and starting a task holds nothing up.
type delay struct {
	ticks, width int
	pages        [][]float64
}

func newDelay(window sample.Time, width int) delay {
	ticks := int(window / plan.Tick)
	return delay{ticks, width, make([][]float64, (ticks+pageRows-1)/pageRows)}
}

// row returns the values of a window before t. The caller replaces them with those of t.
func (d *delay) row(t sample.Time) []float64 {
	at := slot(t, d.ticks)
	page := &d.pages[at/pageRows]
	if *page == nil {
		*page = filled(min(pageRows, d.ticks-at/pageRows*pageRows)*d.width, unknown)
	}
	return (*page)[at%pageRows*d.width:][:d.width]
}

// change gives the latest value less the one a window ago, or the rate of that.
type change struct {
	plan    *plan.Step
	in, out *stream
	past    delay

	// By key, and nil unless the input is a counter.
	count []float64     // Its last known value.
	fell  []sample.Time // The last tick at which that fell.
}

func newChange(s *plan.Step, in, out *stream) *change {
	c := &change{plan: s, in: in, out: out, past: newDelay(s.Window, len(in.keys))}
	if s.Counter {
		c.count, c.fell = filled(len(in.keys), unknown), filled(len(in.keys), never)
	}
	return c
}

func (c *change) calculate(t sample.Time) {
	past := c.past.row(t)
	for key := range past {
		now := c.in.latest(key, t)
		v := inUnit(c.plan, subtract(now, past[key], c.plan.Wraps))
		past[key] = now
		if c.in.openSince(key, t) > t-c.plan.Window {
			v = unknown
		}
		if c.plan.Counter {
			c.noteCount(key, now, t)
			if c.fell[key] > t-c.plan.Window {
				v = unknown
			}
		}
		c.out.value[key] = v
	}
}

// noteCount notes when a counter falls. It has then wrapped or been reset, and nothing
// tells how far it had counted by then.
func (c *change) noteCount(key int, now float64, t sample.Time) {
	if now < c.count[key] {
		c.fell[key] = t
	}
	if known(now) {
		c.count[key] = now
	}
}

// inUnit turns a difference across a step's window into the step's output.
func inUnit(s *plan.Step, difference float64) float64 {
	if s.Op == plan.Rate {
		return float64(difference * (float64(s.Per) / float64(s.Window)))
	}
	return difference
}

func (c *change) idle(span sample.Span) {
	for t := max(span.From, span.To-c.plan.Window) + plan.Tick; t <= span.To; t += plan.Tick {
		c.calculate(t)
	}
}
