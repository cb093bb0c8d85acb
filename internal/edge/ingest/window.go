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
	// Slow disks need more under way, or a replay would never gain on the clock. So it may also run ahead
	// by half as much time again as its last acknowledgement took, up to longestLead.
	longestLead = 10 * sample.Second
	// replayPatience is how long acknowledgements stand still before a replay asks whether any can come.
	replayPatience = 500 * time.Millisecond
	// An edge stops looking for a second disk for a connection's batches when they come to maxUnacked,
	// or none has found one for keepPatience. Their gateway still has them.
	maxUnacked   = 64 << 20
	keepPatience = 20 * time.Second
)

// window counts a connection's batches that have been kept, in their order. It is safe for concurrent use.
//
// An edge that is alone can keep nothing, and must still hear its gateways for as long as that lasts. So the window
// lapses: it forgets its batches, takes more, and acknowledges none. Once one is kept, the gateway must start again.
type window struct {
	room  chan struct{}
	place *Place

	mu      sync.Mutex
	acked   int
	safe    sample.Span // From the first batch's start to the end of the last that is acknowledged.
	waiting []*unacked
	bytes   int
	moved   time.Time // When acked last rose, or a batch began to wait.
	lead    sample.Time
	// keeping ends when the waiting batches are forgotten.
	keeping            context.Context
	forget             context.CancelFunc
	lapsed, keepsAgain bool
}

type unacked struct {
	span  sample.Span
	added time.Time
	bytes int
	kept  bool
}

// add lists the next batch of a connection. It returns for how long to try to keep that, and what to call once it is kept.
func (w *window) add(connection context.Context, span sample.Span, bytes int) (keeping context.Context, kept func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cost() > maxUnacked || len(w.waiting) > 0 && time.Since(w.moved) > keepPatience {
		w.forget()
		w.keeping, w.waiting, w.bytes, w.lapsed = nil, nil, 0, true
	}
	if len(w.waiting) == 0 {
		w.moved = time.Now()
	}
	if w.safe.From == 0 {
		w.safe.From = span.From
	}
	batch := &unacked{span: span, added: time.Now(), bytes: bytes}
	w.waiting, w.bytes = append(w.waiting, batch), w.bytes+bytes
	w.tellPlace()
	return w.keepingFor(connection), func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		batch.kept, w.keepsAgain = true, w.lapsed
		for !w.lapsed && len(w.waiting) > 0 && w.waiting[0].kept {
			w.acked++
			w.safe.To = w.waiting[0].span.To
			w.lead = min(sample.Time(time.Since(w.waiting[0].added))*3/2, longestLead)
			w.bytes -= w.waiting[0].bytes
			w.waiting, w.moved = w.waiting[1:], time.Now()
		}
		w.tellPlace()
		chans.Signal(w.room)
	}
}

func (w *window) tellPlace() {
	var since sample.Time
	if len(w.waiting) > 0 {
		since = sample.At(w.waiting[0].added)
	}
	w.place.SetUnanswered(since)
}

// cost is the size of the batches that wait, in which small ones count for more than their bytes.
func (w *window) cost() int { return w.bytes + len(w.waiting)*entryCost }

func (w *window) ackedCount() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.acked
}

// untilLapse returns for how long to try to keep an entry that the gateway expects no answer to.
func (w *window) untilLapse(connection context.Context) context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.keepingFor(connection)
}

func (w *window) keepingFor(connection context.Context) context.Context {
	if w.keeping == nil {
		w.keeping, w.forget = context.WithCancel(connection)
	}
	return w.keeping
}

// needsResend reports whether the edge could now keep the batches that it has forgotten.
func (w *window) needsResend() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.keepsAgain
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

// hasRoom reports whether a replay may send a span, and else for how long acknowledgements have stood still.
func (w *window) hasRoom(span sample.Span) (bool, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.lapsed || w.cost() < replayBytes || span.To-w.waiting[0].span.From <= w.lead, time.Since(w.moved)
}

// admit slows a replay to the pace of the farm. A live batch never waits. Nor does a replay that can't be kept,
// since the rules must still hear what follows it. A farm that is only slow is given no more than it has taken.
func (w *window) admit(ctx context.Context, span sample.Span, canKeep func() bool) error {
	for span.To <= sample.Now()-backlogAge {
		hasRoom, still := w.hasRoom(span)
		if hasRoom || still > keepPatience || still >= replayPatience && !canKeep() {
			return nil
		}
		w.place.hold(func() {
			select {
			case <-w.room:
			case <-time.After(replayPatience - still%replayPatience):
			case <-ctx.Done():
			}
		})
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
