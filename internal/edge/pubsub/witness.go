package pubsub

import (
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// On a farm in trouble the edges disagree on who holds a shard, so there are times for which
// none can say that it was watching. A record's reasons then rest on the farm's past as a whole.

// past is what this process has seen of its farm. It is safe for concurrent use.
type past struct {
	mu      sync.Mutex
	sizes   []viewSize
	settled sample.Spans
}

// viewSize is how many edges the farm had from some time on, those that were down included.
type viewSize struct {
	From  sample.Time
	Edges int
}

// witness is one edge's word that it still knows of every batch that it has taken since Started.
type witness struct {
	Started sample.Time
	Sizes   []viewSize
}

func (p *past) noteSize(from sample.Time, edges int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sizes) == 0 || p.sizes[len(p.sizes)-1].Edges != edges {
		p.sizes = append(p.sizes, viewSize{from, edges})
	}
}

// noteSettled is called at each look for silence that finds the farm settled.
func (p *past) noteSettled(now time.Time) {
	const most = 256
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settled = p.settled.Add(sample.Span{From: sample.At(now.Add(-2 * noticeEvery)), To: sample.At(now)})
	p.settled = p.settled[max(0, len(p.settled)-most):]
}

// calmAt reports whether a batch that the farm took at about t went to both of its holders.
func (p *past) calmAt(t sample.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.settled.Covers(sample.Span{From: t, To: min(t+sample.Time(oneFailover), sample.Now()-sample.Time(2*noticeEvery))})
}

func (n *Node) witness() witness {
	n.past.mu.Lock()
	defer n.past.mu.Unlock()
	return witness{sample.At(n.Started), n.past.sizes}
}

// edgesAt returns the farm's size at t, or zero if the witness can't speak of that time.
func (w witness) edgesAt(t sample.Time) (edges int) {
	for _, size := range w.Sizes {
		if max(size.From, w.Started) <= t {
			edges = size.Edges
		}
	}
	return edges
}

// witnessed returns the times of whose edges too few have since been lost to take every copy
// of an acknowledged batch with them.
func (g *Gathered) witnessed() (spans sample.Spans) {
	changes := []sample.Time{sample.Forever}
	for _, w := range g.witnesses {
		for _, size := range w.Sizes {
			changes = append(changes, max(size.From, w.Started))
		}
	}
	slices.Sort(changes)
	for i, from := range changes[:len(changes)-1] {
		edges, left := 0, 0
		for _, w := range g.witnesses {
			if size := w.edgesAt(from); size > 0 {
				edges, left = max(edges, size), left+1
			}
		}
		if edges-left < copies && len(g.down) < copies {
			spans = spans.Add(sample.Span{From: from, To: changes[i+1]})
		}
	}
	return spans
}

// weigh corrects the facts from which a record's reasons are given. Tasks go by the facts as they were.
func (p *past) weigh(g *Gathered) {
	g.Facts.Watched = g.Facts.Watched.Union(g.witnessed())
	if len(g.down) == 0 {
		return
	}
	// A source that stopped in a time of trouble may have given its last batches only to an edge that is away.
	g.Facts.Gaps = slices.Clone(g.Facts.Gaps)
	for i := range g.Facts.Gaps {
		gap := &g.Facts.Gaps[i]
		gap.Open = gap.Reason == records.SourceSilent && gap.Span.From != 0 && !p.calmAt(gap.Span.From)
	}
}
