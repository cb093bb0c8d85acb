package stage

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// wordBits is how many members one value of a roll call stands for. A float64 holds that many bits exactly.
const wordBits = 48

// Leader runs a prefix on one turbine. Like a Task, it belongs to one goroutine.
type Leader struct {
	task   *Task
	output sample.Group
}

// presence notes which members a prefix's merge has at each output, for the roll call of the task that reads it.
type presence struct {
	step  int
	in    *stream
	words []float64
	kept  kept
}

// NewLeader returns a leader that reads its input after from.
func NewLeader(p *Prefix, turbine int, from sample.Time) *Leader {
	l := newReading(&p.Condition, p.Catalog, p.Farm, Partition{Turbine: turbine}, everyKey)
	l.addLevels(p.period)
	t := newTask(l, from)
	if step := p.Merge(); step >= 0 {
		in := t.input(step)
		words := make([]float64, wordsFor(len(in.keys)))
		t.presence = &presence{step: step, in: in, words: words, kept: kept{period: l.levels[step].period, width: len(words)}}
	}
	if last := &l.levels[len(l.levels)-1]; p.Cancels(len(p.Steps)) {
		t.sizes = &sizes{make([]float64, len(last.keys)), kept{period: last.period, width: len(last.keys)}}
	}
	return &Leader{task: t, output: p.Output(turbine)}
}

func wordsFor(members int) int { return (members + wordBits - 1) / wordBits }

func (c *presence) take(t sample.Time) {
	clear(c.words)
	for column := range c.in.keys {
		if known(c.in.latest(column, t)) {
			c.words[column/wordBits] += float64(uint64(1) << (column % wordBits))
		}
	}
	for i, word := range c.words {
		if word == 0 {
			c.words[i] = unknown // So that a silent turbine's rows have nothing to send.
		}
	}
	c.kept.add(t, c.words)
}

// Feed is Task.Feed.
func (l *Leader) Feed(r *sample.Run) { l.task.Feed(l.output.Turbine, r) }

// Advance works through all input up to a time, which must have been fed. It keeps each step's outputs after keep.
func (l *Leader) Advance(to, keep sample.Time) {
	for i := range l.task.steps {
		l.task.steps[i].kept.trim(keep)
	}
	if l.task.presence != nil {
		l.task.presence.kept.trim(keep)
	}
	if l.task.sizes != nil {
		l.task.sizes.kept.trim(keep)
	}
	l.task.run(to)
}

// Runs encodes the prefix's outputs in a span that it has kept, for a merging task's Feed. A row has
// the last step's outputs, the roll call, and the outputs' sizes if those differ from their own.
// Its number is its time over the step's period. Rows in which nothing is known are left out.
func (l *Leader) Runs(span sample.Span) (runs []byte) {
	last := &l.task.steps[len(l.task.steps)-1].kept
	run := sample.Run{Kind: l.output.Kind, Step: last.period, Wide: true}
	flush := func() {
		if run.Count > 0 {
			runs = run.Append(runs)
		}
		run.Count, run.Values = 0, run.Values[:0]
	}
	var row []float64
	for t, outputs := range last.rows(span) {
		row = append(row[:0], outputs...)
		if presence := l.task.presence; presence != nil {
			row = append(row, presence.kept.row(t)...)
		}
		if sizes := l.task.sizes; sizes != nil {
			row = append(row, sizes.kept.row(t)...)
		}
		if !slices.ContainsFunc(row, known) {
			continue
		}
		if t != run.Time(run.Count) {
			flush()
		}
		if run.Count == 0 {
			run.Sensors, run.Start, run.Seq = len(row), t, uint64(t/last.period)
		}
		run.Count++
		for _, v := range row {
			run.Values = binary.LittleEndian.AppendUint64(run.Values, math.Float64bits(v))
		}
	}
	flush()
	return runs
}

// Outputs returns a step's outputs in a span that it has kept, for some of its instances, by rising key.
func (l *Leader) Outputs(keys []plan.Key, step int, span sample.Span) []Stream {
	t := l.task
	span = span.Clip(sample.Span{From: t.from, To: t.now})
	var out []Stream
	for column, key := range t.levels[step].keys {
		if slices.Contains(keys, key) {
			out = append(out, Stream{step, key, t.steps[step].kept.points(column, span)})
		}
	}
	return out
}

// WhyUnknown says why some of the prefix's outputs have no value now, or nothing if all have one.
func (l *Leader) WhyUnknown() string {
	t := l.task
	column := slices.IndexFunc(t.input(len(t.steps)).value, func(v float64) bool { return !known(v) })
	if column < 0 {
		return ""
	}
	return t.whyUnknown(len(t.steps), column)
}

// Probe returns the current value at each step of the prefix.
func (l *Leader) Probe() []records.Probe { return l.task.Probe(l.output.Turbine) }
