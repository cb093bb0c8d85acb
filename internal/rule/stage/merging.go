package stage

import (
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// relay stands in for the last step of a prefix. It sets that step's outputs from the rows that leaders send.
type relay struct {
	rows    *reader
	out     *stream
	outputs []int // By column of out: the column of rows.
	sizes   []int // The same for its size. Nil unless the prefix Cancels.

	// These are set if the rule's roll call is of a merge in the prefix. members then has
	// a known value for each one that is there.
	roll    *roll
	members *stream
	places  []place // By column of members.

	whyUnknown map[int]string // By turbine.
}

// place is one bit of one column.
type place struct{ column, bit int }

// NewMerging is New for the whole farm, for a rule whose prefix runs elsewhere. It reads each turbine's
// Prefix.Output in place of the prefix's sensors, and gives the same events and later outputs as New's task.
func NewMerging(c *plan.Condition, cat *catalog.Catalog, farm int, p *Prefix, from sample.Time) *Task {
	t := newIdleTask(newLayout(c, cat, farm, Partition{}, everyKey), from)
	t.received = len(p.Steps)
	for i := range t.received {
		t.steps = append(t.steps, step{out: t.newOutput(i), kept: kept{period: t.levels[i].period}})
	}
	t.relay = newRelay(t, p)
	last := &t.steps[t.received-1]
	last.calculator, t.pace = t.relay, last.kept.period
	t.connect(t.relay.rows)
	t.addSteps()
	t.addDetector()
	if t.relay.members != nil {
		t.relay.roll = t.detector.roll
		t.relay.roll.in = t.relay.members
	}
	return t
}

func newRelay(t *Task, p *Prefix) *relay {
	r := &relay{rows: &reader{heard: never}, out: t.input(t.received), whyUnknown: map[int]string{}}
	var members map[int]int
	if step := p.Merge(); step >= 0 {
		keys := t.before(step)
		r.members, members = &stream{keys: keys, value: filled(len(keys), unknown)}, countByTurbine(keys)
	}
	outputs, width := countByTurbine(r.out.keys), 0
	for _, turbine := range t.turbines {
		in := &inlet{group: p.Output(turbine), count: outputs[turbine] + wordsFor(members[turbine]), column: width}
		for i := range outputs[turbine] {
			r.outputs = append(r.outputs, width+i)
		}
		for i := range members[turbine] {
			r.places = append(r.places, place{width + outputs[turbine] + i/wordBits, i % wordBits})
		}
		if p.Cancels(len(p.Steps)) {
			for range outputs[turbine] {
				r.sizes = append(r.sizes, width+in.count)
				in.count++
			}
		}
		r.rows.inlets, width = append(r.rows.inlets, in), width+in.count
	}
	r.rows.row = make([]float64, width)
	// A row stands for its own instant alone.
	r.rows.stream = stream{value: filled(width, unknown), at: filled(width, never), stale: filled(width, sample.Time(1))}
	return r
}

func countByTurbine(keys []plan.Key) map[int]int {
	counts := map[int]int{}
	for _, key := range keys {
		counts[key.Turbine]++
	}
	return counts
}

func (r *relay) calculate(t sample.Time) {
	r.rows.drain(t)
	for i, column := range r.outputs {
		r.out.value[i] = r.rows.fresh(column, t)
	}
	if r.roll == nil {
		return
	}
	for i, at := range r.places {
		r.members.value[i] = unknown
		if word := r.rows.fresh(at.column, t); known(word) && uint64(word)>>at.bit&1 == 1 {
			r.members.value[i] = 0
		}
	}
	r.roll.call(t)
}

func (r *relay) size(column int, t sample.Time) float64 { return r.rows.fresh(r.sizes[column], t) }

// Explain gives a merging task a turbine's latest Leader.WhyUnknown, for Coverage and Probe.
func (t *Task) Explain(turbine int, why string) { t.relay.whyUnknown[turbine] = why }

// Instances lists, by step of a prefix, the instances from which an alert key is calculated, by rising key.
func Instances(c *plan.Condition, p *Prefix, key plan.Key) [][]plan.Key {
	l := keyLayout(c, p.Catalog, p.Farm, key)
	keys := make([][]plan.Key, len(p.Steps))
	for step := range keys {
		for _, column := range l.needed(key, step) {
			keys[step] = append(keys[step], l.levels[step].keys[column])
		}
	}
	return keys
}
