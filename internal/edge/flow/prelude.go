package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// prelude is what a run that can rest has last fetched of one input. Its channel's tape lacks that, or has it without the late samples.
type prelude struct {
	// The chunks have all of span, which ends where the last fetch did.
	span   sample.Span
	chunks []chunk
	size   int
	// values is the range of all that it has fetched within its settling time.
	values stage.Range
}

// noteFetched takes a stretch that the run is about to be fed.
func (r *run) noteFetched(input int, stretch fetched) {
	span := sample.Span{From: r.cursors[input], To: stretch.Span.To}
	if r.fetchedThrough = max(r.fetchedThrough, span.To); r.calm == nil || span.Empty() {
		return
	}
	p, sensors := &r.preludes[input], r.catalog.Kinds[r.inputs[input].Kind].Count
	p.values = p.valuesAfter(r.done - r.settling).Hull(stretch.values)
	if p.span.To != span.From {
		p.span, p.chunks, p.size = span, nil, 0
	}
	if p.span.To = span.To; len(stretch.Runs) > 0 {
		p.chunks, p.size = append(p.chunks, chunk{span: span, runs: stretch.Runs}), p.size+cap(stretch.Runs)
	}
	p.trim(r.done-r.reach, sensors*stage.TapeBytes(r.reach))
}

// trim drops the chunks that end by some time, and those that there is no room for.
func (p *prelude) trim(needed sample.Time, room int) {
	n := 0
	for ; n < len(p.chunks) && (p.chunks[n].span.To <= needed || p.size > room); n++ {
		p.span.From, p.size = p.chunks[n].span.To, p.size-cap(p.chunks[n].runs)
	}
	p.chunks = slices.Delete(p.chunks, 0, n)
}

func (p *prelude) valuesAfter(t sample.Time) stage.Range {
	if p.span.To <= t {
		return stage.NoValues()
	}
	return p.values
}

// startWith returns the time after which it has all of the run's input, together with a tape that starts at some time.
func (p *prelude) startWith(tape sample.Time) sample.Time {
	if tape > p.span.To {
		return tape
	}
	return p.span.From
}
