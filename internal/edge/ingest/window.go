package ingest

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// A replay may run replayBytes ahead of its acknowledgements. Without that, a farm's replays fill every
	// queue, the acknowledgements come too late, and the gateways move and start again.
	replayBytes = 512 << 10
	replayAge   = 2 * sample.Second
	// replayPatience is how long acknowledgements may stand still before a replay goes on regardless.
	replayPatience = 500 * time.Millisecond
	// maxUnacked ends a connection. Its gateway keeps the batches.
	maxUnacked = 64 << 20
)

// window counts a connection's batches that have been kept, in their order. It is safe for concurrent use.
type window struct {
	room chan struct{}

	mu      sync.Mutex
	acked   int
	safe    sample.Span // From the first batch's start to the end of the last that is acknowledged.
	waiting []*unacked
	bytes   int
	moved   time.Time // When acked last rose, or a batch began to wait.
}

type unacked struct {
	end   sample.Time
	bytes int
	kept  bool
}

// add lists the next batch, and returns what to call once it is kept.
func (w *window) add(span sample.Span, bytes int) (kept func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) == 0 {
		w.moved = time.Now()
	}
	if w.safe.From == 0 {
		w.safe.From = span.From
	}
	batch := &unacked{end: span.To, bytes: bytes}
	w.waiting, w.bytes = append(w.waiting, batch), w.bytes+bytes
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		batch.kept = true
		for len(w.waiting) > 0 && w.waiting[0].kept {
			w.acked++
			w.safe.To = w.waiting[0].end
			w.bytes -= w.waiting[0].bytes
			w.waiting, w.moved = w.waiting[1:], time.Now()
		}
		chans.Signal(w.room)
	}
}

func (w *window) state() (acked, bytes int, moved time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.acked, w.bytes, w.moved
}

// start returns where the first batch began, or sample.Forever if there has been none.
func (w *window) start() sample.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return cmp.Or(w.safe.From, sample.Forever)
}

// ackedThrough returns the end of the last batch that is acknowledged, or zero.
func (w *window) ackedThrough() sample.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.safe.To
}

// admit slows a replay to the pace of the disks. A live batch never waits.
func (w *window) admit(ctx context.Context, span sample.Span) error {
	for {
		_, bytes, moved := w.state()
		wait := replayPatience - time.Since(moved)
		switch {
		case bytes > maxUnacked:
			return ErrNotReady
		case bytes < replayBytes || span.To > sample.Now()-replayAge || wait <= 0:
			return nil
		}
		select {
		case <-w.room:
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
