package field

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// recallFor is the holders' 40 s, and time to replace them both.
	recallFor   = 45 * sample.Second
	recallBytes = 32 << 20
)

// recent is a home's sealed batches. With them it stands in for a gateway of the batch
// protocol, which sends a span again when both holders have lost it.
type recent struct {
	mu      sync.Mutex
	batches []ingest.Batch
	bytes   int
}

func (r *recent) add(b *ingest.Batch) {
	if b.Span.Empty() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var room []byte
	for len(r.batches) > 0 && (r.batches[0].Span.To < b.Span.To-recallFor || r.bytes > recallBytes) {
		room, r.batches[0].Runs = r.batches[0].Runs, nil
		r.batches, r.bytes = r.batches[1:], r.bytes-cap(room)
	}
	room = append(room[:0], b.Runs...)
	r.batches, r.bytes = append(r.batches, ingest.Batch{Span: b.Span, Before: b.Before, Runs: room}), r.bytes+cap(room)
}

// recall is an ingest.Source's Recall. It answers with five seconds at most, since add waits meanwhile.
func (r *recent) recall(_ context.Context, span sample.Span, kinds []sample.KindID) (answer ingest.Batch, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := sort.Search(len(r.batches), func(i int) bool { return r.batches[i].Span.To > span.From })
	for i, b := range r.batches[first:] {
		if i == 0 {
			answer.Span, answer.Before = b.Span, b.Before
		} else if b.Span.From != answer.Span.To || b.Span.From >= min(span.To, answer.Span.From+5*sample.Second) {
			break
		}
		answer.Span.To = b.Span.To
		for kind, encoded := range sample.ByKind(b.Runs) {
			if slices.Contains(kinds, kind) {
				answer.Runs = append(answer.Runs, encoded...)
			}
		}
	}
	return answer, nil
}
