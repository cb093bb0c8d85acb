package hq

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// pieceBytesPerTurn is how much of a message is decoded in one turn on a processor.
	pieceBytesPerTurn = 32 << 10
	turnsPerMessage   = 8
	// A batch of pieces stays below what the archive counts as large, so it never waits for a storm's alerts.
	piecesPerBatch, pieceBytesPerBatch = 190, 480 << 10
	// With pieceBatches under way, one can be applied while the next is being synced.
	pieceBatches = 3
)

// storePieces decodes and checks each piece, and stores it with its summary.
// It returns assemble.ErrDigest if all are stored, but some only as gaps for that reason.
func (s *session) storePieces(up *records.Up) error {
	pieces, marks := up.Pieces, up.Marks
	said := records.Turn{Connection: s.number.Load(), Message: up.N}
	var periods []sample.Time // Of those that are stored.
	for i := range pieces {
		p := &pieces[i]
		if !p.Span.Empty() {
			periods = append(periods, up.PeriodOf(i))
		}
		if up.Timed {
			p.Gaps = append(p.Gaps, records.TimedNote(p.Span))
		}
		if i < len(marks) && marks[i].Given() {
			p.Mark = marks[i]
		} else {
			assemble.Void(p, assemble.MarkerMissing)
		}
	}
	pieces = slices.DeleteFunc(pieces, func(p records.Piece) bool { return p.Span.Empty() })
	var turns errgroup.Group
	turns.SetLimit(turnsPerMessage)
	var differs atomic.Bool
	for _, few := range bySize(pieces, pieceBytesPerTurn) {
		theirs := periods[:len(few)]
		turns.Go(func() error { return s.storeFew(few, said, theirs, &differs) })
		periods = periods[len(few):]
	}
	if err := turns.Wait(); err != nil || !differs.Load() {
		return err
	}
	return assemble.ErrDigest
}

// storeFew stores as many pieces as one turn decodes. It sets differs if one fails its digest.
func (s *session) storeFew(few []records.Piece, said records.Turn, periods []sample.Time, differs *atomic.Bool) error {
	bytes := dataBytes(few)
	turn := s.claimFor(bytes)
	room := turn
	room.Units = int64(bytes + messageCost)
	leave, err := s.hq.pieces.Enter(s.ctx, room)
	if err != nil {
		return err
	}
	defer leave()

	checked := make([]archive.FarmPiece, len(few))
	err = s.hq.cpu.Do(s.ctx, turn, func() error {
		for i := range few {
			if err := s.keepReasons(&few[i]); err != nil {
				return err
			}
			summary, err := assemble.Summarize(&few[i])
			if err != nil {
				s.log.Error("stored a piece as a gap", "farm", s.farm, "error", err)
			}
			if errors.Is(err, assemble.ErrDigest) {
				differs.Store(true)
			}
			if summary, err = s.keepEarlier(&few[i], summary); err != nil {
				return err
			}
			if period := periods[i]; period > 0 && summary.HasUnnumbered() { // A later catalogue may have another rate, and nothing else shows their losses.
				few[i].Gaps = append(few[i].Gaps, records.RateNote(few[i].Span, period))
				if summary.HidesTrickle(period) {
					summary, _ = assemble.Summarize(&few[i]) // It has passed that check already.
				}
			}
			for j := range few[i].Gaps {
				few[i].Gaps[j].Said = said
			}
			summary.Gaps = few[i].Gaps
			checked[i] = archive.FarmPiece{Farm: s.farm, Piece: few[i], Summary: summary.Encode()}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.hq.writePieces(s.ctx, checked, bytes); err != nil {
		return err
	}
	s.piecesStored.Store(true)
	return cmp.Or(s.reopenStored(few), context.Cause(s.ctx)) // A connection that has been replaced acknowledges nothing.
}

// keepEarlier adds to a piece what it would take from earlier editions, and returns its summary as it then is.
func (s *session) keepEarlier(piece *records.Piece, summary *assemble.Summary) (*assemble.Summary, error) {
	if piece.Mark.Edition == 0 {
		return summary, nil
	}
	added, err := assemble.Keep(index.Source(s.ctx, s.hq.archive), assemble.Place{Farm: s.farm, Group: piece.Group}, piece)
	if err != nil || added == 0 {
		return summary, err
	}
	s.log.Warn("kept samples that a farm no longer has", "farm", s.farm, "turbine", piece.Group.Turbine, "kind", piece.Group.Kind, "samples", added)
	return assemble.Summarize(piece)
}

// pieceWriter gathers the pieces of all farms into batches. A batch goes at once if few are under
// way, so a quiet machine adds no delay, and a busy one has few entries in its ledger.
type pieceWriter struct {
	mu      sync.Mutex
	queued  []*pieceBatch
	writers int
}

type pieceBatch struct {
	archive.Batch
	bytes int
	done  chan struct{}
	err   error
}

// writePieces returns once pieces are durable. If ctx ends first, they may still be stored.
func (h *HQ) writePieces(ctx context.Context, pieces []archive.FarmPiece, bytes int) error {
	b, startWriter := h.pieceWriter.add(pieces, bytes)
	if startWriter {
		h.work.Go(func() {
			for b := h.pieceWriter.next(); b != nil; b = h.pieceWriter.next() {
				b.err = h.write(h.ctx, &b.Batch)
				close(b.done)
			}
		})
	}
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// add puts pieces in a batch, and says whether the caller must start another writer.
func (w *pieceWriter) add(pieces []archive.FarmPiece, bytes int) (b *pieceBatch, startWriter bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queued) > 0 {
		b = w.queued[len(w.queued)-1]
	}
	if b == nil || len(b.Pieces)+len(pieces) > piecesPerBatch || b.bytes+bytes > pieceBytesPerBatch {
		b = &pieceBatch{done: make(chan struct{})}
		w.queued = append(w.queued, b)
	}
	b.Pieces, b.bytes = append(b.Pieces, pieces...), b.bytes+bytes
	for i := range pieces {
		b.Editions = append(b.Editions, pieces[i].Piece.Mark.Edition)
	}
	if w.writers == pieceBatches {
		return b, false
	}
	w.writers++
	return b, true
}

// next gives a writer its next batch, or nil if it is to stop.
func (w *pieceWriter) next() *pieceBatch {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queued) == 0 {
		w.writers--
		return nil
	}
	b := w.queued[0]
	w.queued = slices.Delete(w.queued, 0, 1)
	return b
}

// check returns assemble.ErrDigest unless headquarters has a span with just the samples that the farm now has.
// Only a later piece adds or ends a note that sensors are silent, or brings back samples that were replaced. So it stores one of those samples and the check's notes.
func (s *session) check(up *records.Up) error {
	c, claim := up.Check, s.claimFor(0)
	claim.Group = "checks"
	var renewed []records.Piece
	err := s.hq.cpu.Do(s.ctx, claim, func() error {
		match, err := assemble.Compare(index.Source(s.ctx, s.hq.archive), assemble.Place{Farm: s.farm, Group: c.Group}, c.Span, c.Digest)
		match.Noted = match.Noted || match.Replaced || !match.SaysTheSame(up.Notes) || slices.ContainsFunc(up.Notes, records.Gap.ChangesHoles)
		switch {
		case err != nil:
			return err
		case !match.Same || match.Noted && len(up.Marks) == 0:
			return assemble.ErrDigest
		case match.Noted:
			renewed = []records.Piece{{Group: c.Group, Span: c.Span, Gaps: up.Notes}}
			if len(match.Runs) > 0 {
				renewed[0].Data = codec.Encode(match.Runs)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.storePieces(&records.Up{N: up.N, Pieces: renewed, Marks: up.Marks, Period: up.Period, Timed: up.Timed})
}

func dataBytes(pieces []records.Piece) (bytes int) {
	for i := range pieces {
		bytes += len(pieces[i].Data)
	}
	return bytes
}

// bySize divides pieces into slices of about a size.
func bySize(pieces []records.Piece, size int) [][]records.Piece {
	const overhead = 256 // Even a piece with no data takes some work and room.
	var out [][]records.Piece
	from, bytes := 0, 0
	for i := range pieces {
		if bytes += len(pieces[i].Data) + overhead; bytes >= size || i == len(pieces)-1 {
			out, from, bytes = append(out, pieces[from:i+1]), i+1, 0
		}
	}
	return out
}
