package field

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// flushEvery bounds the flushes that a flood of small messages can cause.
	flushEvery = 10 * time.Millisecond
	idleTick   = 250 * time.Millisecond
	// confirmEvery bounds what a source that often skips samples costs the other edges.
	confirmEvery = time.Second
	// ackWithin outlasts the replacement of a dead holder.
	ackWithin = 4 * sample.Second
)

var (
	errNotHome = errors.New("another edge machine now numbers this turbine's samples")
	errNoAck   = errors.New("the farm could not make a second copy")
	errNoPage  = errors.New("most of the farm's edge machines are down or slow, so a report-on-change sensor's new value could not be stored")
)

// home runs one turbine's sequencer, while this machine is its home.
type home struct {
	*Inputs
	turbine int
	writes  chan *write
	ended   chan struct{}
	err     error // Why it ended.

	version   int // Of the catalogue.
	waiting   []*write
	sent      int
	acked     atomic.Int64
	moved     atomic.Int64 // When a batch was last acknowledged, or sent with no other under way.
	clerk     clerk
	recent    recent
	confirmed time.Time
}

type write struct {
	*message
	verdicts []verdict
	err      error
	needs    int // Batches acknowledged; -1 until flushed.
	revision int // Of the page, which must be stored too.
	since    sample.Time
	done     chan struct{}
}

// writeHere sequences a message on this machine, and waits until it is safe.
func (in *Inputs) writeHere(ctx context.Context, m *message) ([]verdict, error) {
	in.mu.Lock()
	h := in.homes[m.turbine]
	if h == nil && in.ctx.Err() == nil {
		h = &home{Inputs: in, turbine: m.turbine, writes: make(chan *write), ended: make(chan struct{})}
		in.homes[m.turbine] = h
		in.running.Go(func() {
			h.err = h.run(in.ctx)
			in.mu.Lock()
			delete(in.homes, h.turbine)
			in.mu.Unlock()
			close(h.ended)
		})
	}
	in.mu.Unlock()
	if h == nil {
		return nil, ingest.ErrNotReady
	}
	w := &write{message: m, needs: -1, done: make(chan struct{})}
	select {
	case h.writes <- w:
	case <-h.ended:
		return nil, h.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-w.done:
		return w.verdicts, w.err
	case <-h.ended:
		return nil, h.err
	}
}

// run ends at the first error. The next home, here or elsewhere, starts from the farm's notes.
func (h *home) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	q := &sequencer{lateness: sample.Time(h.Lateness), incarnation: sample.FarmIncarnations | rand.Uint32()}
	if err := h.refresh(q); err != nil {
		return err
	}
	progress := make(chan struct{}, 1)
	source := h.source(h.turbine)
	source.Noted, source.Recall = true, h.recent.recall
	session, position, err := h.Sink.Open(ctx, source, func(n int) {
		h.moved.Store(int64(sample.Now()))
		h.acked.Store(int64(n))
		chans.Signal(progress)
	})
	if err != nil {
		return err
	}
	defer session.Close()
	if err := q.resume(position, sample.Now()); err != nil {
		return err
	}
	send := func(b *ingest.Batch) error {
		if h.acked.Load() == int64(h.sent) {
			h.moved.Store(int64(sample.Now()))
		}
		h.sent++
		b.Spread = len(q.standing.sensors) > 0 // With no quorum, only the notes have the last values.
		h.recent.add(b)
		return session.Append(b)
	}
	// A resend adds no batch, and the last home may never have heard of a second copy. So
	// nothing is acknowledged until the holders have answered this home once.
	if err := send(&ingest.Batch{Span: sample.Span{From: q.sealed, To: q.sealed}, Note: records.Marshal(q.numbering()), NoteUntil: q.sealed + noteMargin}); err != nil {
		return err
	}
	h.clerk = clerk{writer: position.Writer, done: make(chan func(*sequencer) error, 1)}
	if err := h.awaitPage(ctx, q); err != nil {
		return err
	}
	timer := time.NewTimer(idleTick)
	defer timer.Stop()
	for flushed := (time.Time{}); ; {
		due := false
		select {
		case <-ctx.Done():
			return ingest.ErrNotReady
		case <-progress:
		case finish := <-h.clerk.done:
			if err := finish(q); err != nil {
				return err
			}
		case w := <-h.writes:
			if err := h.refresh(q); err != nil {
				return err
			}
			// A home that was paused or cut off must not seal over what another took meanwhile.
			if q.skipsAhead(w.message) && (time.Since(h.confirmed) >= confirmEvery || session.WasAway()) {
				if w.err = session.Confirm(ctx); errors.Is(w.err, ingest.ErrNotReady) {
					close(w.done)
					continue
				} else if w.err != nil {
					return w.err
				}
				h.confirmed = time.Now()
			}
			w.since = sample.Now()
			h.noteStall(q, session, w.since)
			w.verdicts, h.waiting = q.take(w.message, w.since), append(h.waiting, w)
			w.revision = q.follow(w.message, w.since)
			wait := flushEvery - time.Since(flushed)
			if due = wait <= 0; !due {
				timer.Reset(wait)
			}
		case <-timer.C:
			// A gateway that only resends adds no batch, so no Append would show that the session has ended.
			if err := cmp.Or(h.refresh(q), session.Err()); err != nil {
				return err
			}
			now := sample.Now()
			if q.pending > 0 && q.silent(q.watermark.heard, now) {
				if _, err := stillHome(ctx, session); err != nil {
					return err
				}
			}
			h.noteStall(q, session, now)
			due = true
		}
		if due {
			flushed = time.Now()
			timer.Reset(idleTick)
			if err := q.flush(sample.Now(), send); err != nil {
				return err
			}
			for _, w := range h.waiting {
				if w.needs < 0 {
					w.needs = h.sent
				}
			}
		}
		h.tendPage(ctx, q)
		acked, err := h.trustedAcks(ctx, session)
		if err != nil {
			return err
		}
		h.answer(acked, q.standing.stored)
	}
}

func (h *home) refresh(q *sequencer) error {
	if name, _ := h.Sink.Home(h.turbine); name != h.Name {
		return errNotHome
	}
	cat := h.Sink.Catalog()
	if cat != nil && cat.Version == h.version && q.kinds != nil {
		return nil
	}
	kinds, err := h.source(h.turbine).Kinds(cat, h.Farm)
	if err == nil {
		h.version = cat.Version
		q.setKinds(kinds)
	}
	return err
}

// answer ends the writes that are safe, given the safe batches and the page's stored revision, and those whose time is up.
func (h *home) answer(acked, stored int) {
	h.waiting = slices.DeleteFunc(h.waiting, func(w *write) bool {
		var err error
		if w.needs < 0 || w.needs > acked {
			err = errNoAck
		} else if w.revision > stored {
			err = errNoPage
		}
		if err != nil && sample.Now()-w.since < ackWithin {
			return false
		}
		w.err = err
		close(w.done)
		return true
	})
}
