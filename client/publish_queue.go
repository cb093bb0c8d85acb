package client

import (
	"slices"
	"sort"
	"sync"

	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// keepFor is how much is kept though acknowledged, in case both disks that have it are lost.
	keepFor = 2 * sample.Minute
	// recallAtOnce is the most that an answer to a recall has, unless one batch has more.
	recallAtOnce = 256 << 10
	// batchOverhead is what a batch costs in memory besides its runs.
	batchOverhead = 64
)

// batchQueue holds flushed batches. Their spans and runs change only if farm time is set back, so a resend is identical.
type batchQueue struct {
	budget int
	pushed chan struct{}

	mu      sync.Mutex
	batches []queued
	bytes   int
	end     sample.Time // Of the last batch pushed.
	acked   sample.Time // The most that was ever acknowledged.
	safe    sample.Time // What the farm is known to hold now; lower than acked if it has lost some.
	lost    bool        // The last batch pushed was dropped.
	dropped int
	era     int // Counts the times that farm time was set back. What a session knows of an earlier one is void.
}

type queued struct {
	batchproto.Batch
	dated dating
}

func (q *batchQueue) push(b batchproto.Batch, dated dating) {
	if len(b.Runs) > batchproto.MaxRuns && b.Span.Len() > 1 {
		middle := b.Span.From + b.Span.Len()/2
		q.push(clipBatch(b, sample.Span{From: b.Span.From, To: middle}, b.Before), dated)
		q.push(clipBatch(b, sample.Span{From: middle, To: b.Span.To}, ""), dated)
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lost {
		b.Before, q.lost = records.SourceDropped, false
	}
	q.batches, q.bytes, q.end = append(q.batches, queued{b, dated}), q.bytes+len(b.Runs)+batchOverhead, b.Span.To
	for {
		if end := q.batches[0].Span.To; end >= q.end-keepFor || end > q.safe && q.bytes <= q.budget {
			break
		}
		q.remove(0)
	}
	offer(q.pushed, struct{}{})
}

func clipBatch(b batchproto.Batch, span sample.Span, before records.Reason) batchproto.Batch {
	part := batchproto.Batch{Span: span, Before: before, Timing: b.Timing}
	for r := range sample.Runs(b.Runs) {
		if clipped := r.Clip(span); clipped.Count > 0 {
			part.Runs = clipped.Append(part.Runs)
		}
	}
	return part
}

// remove forgets a batch. If it was never acknowledged, the next one says so.
func (q *batchQueue) remove(i int) {
	if q.batches[i].Span.To > q.acked {
		q.dropped++
		if q.lost = i+1 == len(q.batches); !q.lost {
			q.batches[i+1].Before = records.SourceDropped
		}
	}
	q.bytes -= len(q.batches[i].Runs) + batchOverhead
	copy(q.batches[1:], q.batches[:i])
	q.batches[0] = queued{}
	q.batches = q.batches[1:]
}

func (q *batchQueue) indexAfter(t sample.Time) int {
	return sort.Search(len(q.batches), func(i int) bool { return q.batches[i].Span.To > t })
}

// discard gives up the batch that ends at a time.
func (q *batchQueue) discard(era int, end sample.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := q.indexAfter(end - 1); era == q.era && i < len(q.batches) && q.batches[i].Span.To == end {
		q.remove(i)
	}
}

// after returns the first batch that ends after t.
func (q *batchQueue) after(t sample.Time) (batchproto.Batch, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := q.indexAfter(t); i < len(q.batches) {
		return q.batches[i].Batch, true
	}
	return batchproto.Batch{}, false
}

// recall joins the batches that are asked for into one, up to the first gap between them.
func (q *batchQueue) recall(request batchproto.Recall) (batchproto.Batch, bool) {
	first, ok := q.after(request.Span.From)
	joined := batchproto.Batch{Span: sample.Span{From: first.Span.From, To: first.Span.From}, Before: first.Before, Timing: first.Timing}
	for b, more := first, ok; more && b.Span.From == joined.Span.To && b.Timing == joined.Timing; b, more = q.after(b.Span.To) {
		runs := joined.Runs
		for r, encoded := range sample.Runs(b.Runs) {
			if slices.Contains(request.Kinds, r.Kind) {
				runs = append(runs, encoded...)
			}
		}
		if !joined.Span.Empty() && (b.Span.From >= request.Span.To || len(runs) > recallAtOnce) {
			break
		}
		joined.Span.To, joined.Runs = b.Span.To, runs
	}
	return joined, ok
}

// resume returns where to carry on, given how far the farm says that it has come. That never skips
// a batch which was not acknowledged: the farm may have the same span from before a reboot.
func (q *batchQueue) resume(through sample.Time) (from sample.Time, era int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.safe = min(q.safe, through)
	return q.safe, q.era
}

func (q *batchQueue) acknowledge(era int, through sample.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if era == q.era {
		q.safe, q.acked = max(q.safe, through), max(q.acked, through)
	}
}

func (q *batchQueue) isIn(era int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return era == q.era
}

func (q *batchQueue) drained() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.indexAfter(q.safe) == len(q.batches)
}

func (q *batchQueue) status() PublisherStatus {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := PublisherStatus{BufferedBytes: q.bytes, DroppedBatches: q.dropped}
	if q.end != 0 {
		s.Flushed = q.end.UTC()
	}
	if q.acked != 0 {
		s.Acknowledged = q.acked.UTC()
	}
	return s
}
