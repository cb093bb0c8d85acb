package field

import (
	"context"
	"errors"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

// pageWithin is how long a home that has lost the last values keeps its first samples back,
// so that the rules get the values with them. It covers an election.
const pageWithin = 1500 * time.Millisecond

// clerk makes a home's calls to the ledger, one at a time, so that no sample waits for one.
type clerk struct {
	writer uint64
	busy   bool
	done   chan func(*sequencer) error
}

// tendPage starts the call that is due, if any.
func (h *home) tendPage(ctx context.Context, q *sequencer) {
	if h.clerk.busy || len(q.standing.sensors) == 0 {
		return
	}
	if !q.standing.read {
		var p Page
		h.call(ctx, func() (err error) {
			p, err = h.Ledger.Page(ctx, h.turbine)
			return err
		}, func(q *sequencer) { q.readPage(&p) })
	} else if p := q.nextPage(); p != nil {
		p.Turbine, p.Writer = h.turbine, h.clerk.writer
		h.call(ctx, func() error { return h.Ledger.Store(ctx, p) }, func(q *sequencer) { q.standing.stored = p.Revision })
	}
}

// call tries until it succeeds, and then has the home's goroutine take the result.
func (h *home) call(ctx context.Context, try func() error, then func(*sequencer)) {
	h.clerk.busy = true
	h.running.Go(func() {
		err := try()
		for err != nil && !errors.Is(err, ErrSuperseded) && chans.Sleep(ctx, retryEvery) {
			err = try()
		}
		h.clerk.done <- func(q *sequencer) error {
			if h.clerk.busy = false; err == nil {
				then(q)
			}
			return err
		}
	})
}

// awaitPage gives the ledger a moment to say what the last values were.
func (h *home) awaitPage(ctx context.Context, q *sequencer) error {
	if h.tendPage(ctx, q); !h.clerk.busy || !q.standing.restoring {
		return nil
	}
	select {
	case finish := <-h.clerk.done:
		return finish(q)
	case <-time.After(pageWithin):
		return nil
	}
}
