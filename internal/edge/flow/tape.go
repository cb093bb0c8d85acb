package flow

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// A chunk ends at either of these.
	chunkLength, chunkBytes = 5 * sample.Second, 8 << 10
	// headersRoom is what any tape may have, however few its sensors.
	headersRoom = 8 << 10
	// restLag is more than a resting task trails its channels.
	restLag = 2 * sample.Second
)

// tape is a channel's recent pushes, with no break. Its channel's mutex guards it.
type tape struct {
	span sample.Span
	// first is the chunk before those that it keeps, and firstEnds the end of the next.
	first, last *chunk
	firstEnds   sample.Time
	size        int
	crowdedOut  sample.Time // The end of what it has dropped for want of room.
	// open is what has come since the last. Its runs are a copy of the builder's, or nil if those have grown since.
	open chunk
	runs sample.Builder
}

// chunk is some pushes. Only next ever changes. A task that points at one keeps it and all later ones from being collected.
type chunk struct {
	span sample.Span
	runs []byte
	next *chunk
}

// isFlawed reports whether a push has a hole, or a caveat that alerts name.
func isFlawed(push *series.Stretch) bool {
	return len(push.Holes) > 0 || len(records.Caveats(nil).AddTimings(push.Caveats)) > 0
}

// excerpt is some of a chunk of one of a task's inputs.
type excerpt struct {
	*chunk
	input  int
	within sample.Span
}

// excerpts are worked through one at a time, since a queued run takes many times its samples' bytes if each sensor has its own.
type excerpts []excerpt

func (list excerpts) add(input int, c *chunk, within sample.Span) excerpts {
	if within = within.Clip(c.span); within.Empty() {
		return list
	}
	return append(list, excerpt{c, input, within})
}

func (list excerpts) sorted() excerpts {
	slices.SortFunc(list, func(a, b excerpt) int { return cmp.Or(cmp.Compare(a.within.From, b.within.From), a.input-b.input) })
	return list
}

func newTape(from sample.Time) *tape {
	empty := sample.Span{From: from, To: from}
	first := &chunk{span: empty}
	return &tape{span: empty, first: first, last: first, firstEnds: sample.Forever, open: *first}
}

func (t *tape) add(push *series.Stretch) {
	t.runs.AddAll(push.Runs)
	t.span.To, t.open.span.To, t.open.runs = push.Span.To, push.Span.To, nil
	if t.open.span.Len() >= chunkLength || len(t.runs.Bytes()) >= chunkBytes {
		t.last.next = new(t.end().open)
		t.last, t.size, t.firstEnds = t.last.next, t.size+len(t.open.runs), min(t.firstEnds, t.span.To)
		t.open = chunk{span: sample.Span{From: t.span.To, To: t.span.To}}
		t.runs.Reset()
	}
}

func (t *tape) dropFirst() {
	t.first = t.first.next
	t.span.From, t.size, t.firstEnds = t.first.span.To, t.size-len(t.first.runs), sample.Forever
	if t.first.next != nil {
		t.firstEnds = t.first.next.span.To
	}
}

// end is how far a tape had come at some moment.
type end struct {
	last *chunk
	open chunk
}

func (t *tape) end() end {
	if t.open.runs == nil {
		t.open.runs = bytes.Clone(t.runs.Bytes())
	}
	return end{t.last, t.open}
}

// place is a resting task's in a tape. It may need the chunks after kept.
type place struct {
	tape *tape
	kept *chunk
}

// keepFrom lets go of chunks that end by some time.
func (p *place) keepFrom(t sample.Time) {
	if p.tape.span.From <= t {
		p.kept = p.tape.first
		return
	}
	for p.kept.next != nil && p.kept.next.span.To <= t {
		p.kept = p.kept.next
	}
}

// upTo ranges over the chunks after one, and up to an end.
func (c *chunk) upTo(e *end) iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		for c := c; c != e.last; c = c.next {
			if !yield(c.next) {
				return
			}
		}
		yield(&e.open)
	}
}
