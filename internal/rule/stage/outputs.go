package stage

import (
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// Stream is some outputs of one instance of a step. They are evenly spaced, and a
// point's Seq is its time over that spacing. An unknown value is NaN and sample.Bad.
type Stream struct {
	Step   int
	Key    plan.Key
	Points []sample.Point
}

// kept is a step's recent outputs. An output that is not here is unknown.
type kept struct {
	period sample.Time
	width  int
	chunks []chunk
	spare  []float64
}

// chunk is rows of outputs at consecutive times.
type chunk struct {
	span   sample.Span
	values []float64
}

const chunkValues = 512

func (k *kept) add(t sample.Time, row []float64) {
	n := len(k.chunks)
	if n == 0 || k.chunks[n-1].span.To != t-k.period || len(k.chunks[n-1].values) == cap(k.chunks[n-1].values) {
		if k.spare == nil {
			k.spare = make([]float64, 0, k.width*max(8, chunkValues/max(1, k.width)))
		}
		k.chunks = append(k.chunks, chunk{sample.Span{From: t - k.period}, k.spare[:0]})
		k.spare, n = nil, n+1
	}
	c := &k.chunks[n-1]
	c.span.To, c.values = t, append(c.values, row...)
}

// trim drops chunks with nothing after t.
func (k *kept) trim(t sample.Time) {
	n := 0
	for ; n < len(k.chunks) && k.chunks[n].span.To <= t; n++ {
		k.spare = k.chunks[n].values
	}
	k.chunks = slices.Delete(k.chunks, 0, n)
}

// rows yields the rows that are kept in a span, with their times.
func (k *kept) rows(span sample.Span) iter.Seq2[sample.Time, []float64] {
	return func(yield func(sample.Time, []float64) bool) {
		for _, c := range k.chunks[k.firstAfter(span.From):] {
			part := c.span.Clip(span)
			for t := floorTo(part.From, k.period) + k.period; t <= part.To; t += k.period {
				if !yield(t, k.rowOf(&c, t)) {
					return
				}
			}
		}
	}
}

// row returns the row of a time that is kept.
func (k *kept) row(t sample.Time) []float64 { return k.rowOf(&k.chunks[k.firstAfter(t-1)], t) }

// firstAfter returns the index of the first chunk that ends after t.
func (k *kept) firstAfter(t sample.Time) int {
	return sort.Search(len(k.chunks), func(i int) bool { return k.chunks[i].span.To > t })
}

func (k *kept) rowOf(c *chunk, t sample.Time) []float64 {
	return c.values[int((t-c.span.From)/k.period-1)*k.width:][:k.width]
}

func (k *kept) points(column int, span sample.Span) []sample.Point {
	out := make([]sample.Point, 0, span.Len()/k.period+1)
	chunks := k.chunks
	for t := floorTo(span.From, k.period) + k.period; t <= span.To; t += k.period {
		for len(chunks) > 0 && chunks[0].span.To < t {
			chunks = chunks[1:]
		}
		p := sample.Point{Time: t, Seq: uint64(t / k.period), Value: unknown}
		if len(chunks) > 0 && chunks[0].span.Has(t) {
			p.Value = k.rowOf(&chunks[0], t)[column]
		}
		if !known(p.Value) {
			p.Quality = sample.Bad
		}
		out = append(out, p)
	}
	return out
}

// Keep makes the task keep the outputs of every window that starts at or after from,
// over each step's Span. It always keeps those for an alert up to a second before the
// last Advance began. Each call replaces the one before.
func (t *Task) Keep(from sample.Time) { t.keep = from }

// KeepNothing spares the memory of a task whose Outputs will never be asked for. It also
// lets the task pass over the time between slow samples. Its events stay the same.
func (t *Task) KeepNothing() { t.forgetful = true }

func (t *Task) trim() {
	window := sample.Span{From: min(t.keep, plan.Window(t.now-sample.Second).From)}
	for i := range t.steps {
		t.steps[i].kept.trim(Span(t.cond, i, window).From)
	}
}

// Outputs returns the outputs of Steps[step] from which an alert key's value is
// calculated: those in span that come after the task's start and up to its last Advance.
func (t *Task) Outputs(key plan.Key, step int, span sample.Span) []Stream {
	span = span.Clip(sample.Span{From: t.from, To: t.now})
	var out []Stream
	for _, column := range t.needed(key, step) {
		out = append(out, Stream{step, t.levels[step].keys[column], t.steps[step].kept.points(column, span)})
	}
	return out
}

// Span returns the span of a step's outputs that is saved for an alert's window.
// Earlier steps reach further back, to hold the causes of the later ones.
func Span(c *plan.Condition, step int, window sample.Span) sample.Span {
	for i := step + 1; i < len(c.Steps); i++ {
		window.From -= c.Reach(i)
	}
	return window
}

// Sum is a checksum of streams, for finding differences that nobody intended.
func Sum(streams []Stream) uint64 { return SumOn(0, streams) }

// SumOn carries a Sum on over more streams.
func SumOn(sum uint64, streams []Stream) uint64 {
	for _, s := range streams {
		for _, n := range [...]int{s.Step, s.Key.Feeder, s.Key.Turbine, int(s.Key.Kind), s.Key.Sensor, len(s.Points)} {
			sum = mix(sum, uint64(n))
		}
		for _, p := range s.Points {
			sum = mix(mix(mix(sum, uint64(p.Time)), p.Seq), math.Float64bits(p.Value))
		}
	}
	return sum
}

// mix folds a word into a hash. Changing either one alone changes the result.
func mix(hash, word uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	hash = (hash ^ word + 1) * golden
	return hash ^ hash>>32
}
