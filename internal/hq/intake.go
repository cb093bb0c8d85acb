package hq

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	rowsPerBatch       = 256
	pieceBytesPerBatch = 1 << 20
	// pieceBytesPerTurn is how much is decoded in one turn on a processor.
	pieceBytesPerTurn = 32 << 10
	turnsPerFarm      = 4

	// recordWithin leaves room, inside the five minutes promised, for a failover and
	// for the verdict to cross the link.
	recordWithin = 5*sample.Minute - 6*sample.Second
	// lateDetector is how much of the five minutes a detector's own lag can use up.
	lateDetector = sample.Minute
)

// changeRows edits some of the farm's alerts in one batch. edit returns nil to leave
// a row alone, and finish, if set, adds to the batch last, given the rows that now get their
// snapshot ids. The farm then hears the verdicts that the rows already had.
func (s *session) changeRows(ids []records.AlertID,
	edit func(i int, row index.Record[index.Row], b *archive.Batch) (*index.Row, error), finish func(*archive.Batch, []*index.Row) error,
) error {
	var known *verdicts
	err := s.update(s.ctx, func(b *archive.Batch) error {
		known = newVerdicts()
		var added []*index.Row
		rows := s.newRowWriter()
		for i, id := range ids {
			row, err := index.GetRow(s.archive, id)
			if err != nil {
				return err
			}
			if row.Value != nil && row.Value.Alert.Farm != s.farm {
				continue
			}
			after, err := edit(i, row, b)
			if err != nil {
				return err
			}
			known.add(row)
			if after == nil {
				continue
			}
			rows.put(b, row, after)
			if after.Committed() && !row.Value.Committed() {
				added = append(added, after)
			}
		}
		rows.finish(b)
		if finish == nil {
			return nil
		}
		return finish(b, added)
	})
	if err == nil && len(known.list) > 0 {
		s.send(&records.Down{Verdicts: known.list})
	}
	return err
}

func (s *session) storeAlerts(alerts []records.Alert) error {
	latest := map[records.AlertID]*records.Alert{}
	var ids []records.AlertID
	for i := range alerts {
		a := &alerts[i]
		if a.Farm != s.farm {
			return fmt.Errorf("farm %d sent an alert of farm %d", s.farm, a.Farm)
		}
		if a.Severity < plan.Warn || a.Severity > plan.Critical || a.Time <= 0 || a.Time >= sample.Forever {
			return fmt.Errorf("alert %s has an impossible severity or time", a.ID())
		}
		id := a.ID()
		if have := latest[id]; have == nil {
			ids, latest[id] = append(ids, id), a
		} else if supersedes(a, have) {
			latest[id] = a
		}
	}
	// In the order of the lists, where each entry then goes next to the one before.
	slices.SortFunc(ids, func(a, b records.AlertID) int {
		return cmp.Or(cmp.Compare(latest[a].Time, latest[b].Time), cmp.Compare(a, b))
	})
	var batches errgroup.Group
	batches.SetLimit(4)
	for ids := range slices.Chunk(ids, rowsPerBatch) {
		batches.Go(func() error {
			return s.changeRows(ids, func(i int, row index.Record[index.Row], _ *archive.Batch) (*index.Row, error) {
				a := latest[ids[i]]
				stillPending := row.Value != nil && a.Snapshot == ""
				if row.Value.Committed() || stillPending {
					return s.revisedRow(row.Value, a)
				}
				return s.newRow(a, row.Value)
			}, s.addCuts)
		})
	}
	return batches.Wait()
}

func supersedes(a, old *records.Alert) bool {
	if (a.Snapshot == "") != (old.Snapshot == "") {
		return a.Snapshot != ""
	}
	return a.Rev > old.Rev
}

// newRow makes an alert's row, in place of the one that it had while pending, if any.
// The ledger may have committed another edge's finding of it, and that is what the farm captures.
func (s *session) newRow(a *records.Alert, pending *index.Row) (*index.Row, error) {
	now := sample.Now()
	began := min(max(a.Time, a.Raised-lateDetector), now)
	row := &index.Row{Received: now, Recovered: a.Resent}
	if pending != nil {
		row.Alert, row.Revisions, row.Review = pending.Alert, pending.Revisions, pending.Review
		row.Received, row.Actions = pending.Received, undone(pending.Actions, a)
	}
	row.SetAlert(*a)
	row.Alert.Resent = false
	row.Due, row.Open = max(began, s.opened)+recordWithin, true
	if a.Snapshot == "" {
		return row, nil
	}
	switch _, _, err := s.ruleOf(a); {
	case isUnknown(err):
		// Nobody can say what its snapshot should hold, but the alert must not vanish.
		s.log.Error("stored an alert without a snapshot", "alert", a.ID(), "error", err)
		row.Open, row.Revisions = false, append(slices.Clip(row.Revisions), index.Revision{State: records.Partial, Saved: now})
	case err != nil:
		return nil, err
	}
	return row, nil
}

// revisedRow takes in what the farm has since learnt, or returns nil if that is nothing.
func (s *session) revisedRow(old *index.Row, a *records.Alert) (*index.Row, error) {
	if !supersedes(a, &old.Alert) {
		return nil, nil
	}
	have := old.Alert
	have.Rev, have.Cleared, have.ClearedBy, have.Unchecked = a.Rev, a.Cleared, a.ClearedBy, a.Unchecked
	have.Ack, have.Remarks = a.Ack, a.Remarks
	have.Standing, have.StandingReason = a.Standing, a.StandingReason
	have.Value, have.Without = a.Value, a.Without
	// While a farm seals an alert again it may send it with fewer seals. Those take nothing from a complete record.
	complete := old.Latest().State == records.Complete
	sealedAgain := len(a.Seals) > 0 && len(a.Seals) == len(have.Seals) && a.Seals[0].Edition > have.Seals[0].Edition
	if !complete || sealedAgain {
		have.Seals = a.Seals
	}
	row := *old
	row.SetAlert(have)
	row.Actions = undone(row.Actions, a)
	if row.Open || !row.Committed() || index.SameVerdict(&old.Alert, &have) {
		return &row, nil
	}
	_, _, err := s.ruleOf(a)
	if isUnknown(err) {
		return &row, nil
	}
	row.Open = true
	return &row, err
}

// undone returns the actions that the farm's record of an alert does not show yet.
func undone(actions []records.Action, a *records.Alert) []records.Action {
	return slices.DeleteFunc(slices.Clone(actions), a.Shows)
}

// storePieces decodes and checks each piece, and stores it with its summary.
// It returns assemble.ErrDigest if all are stored, but some only as gaps for that reason.
func (s *session) storePieces(pieces []records.Piece, marks []records.Mark) error {
	for i := range pieces {
		p := &pieces[i]
		if i < len(marks) && marks[i].Given() {
			p.Mark = marks[i]
		} else if s.hello.Marks {
			assemble.Void(p, assemble.MarkerMissing)
		}
	}
	pieces = slices.DeleteFunc(pieces, func(p records.Piece) bool { return p.Span.Empty() })
	var batches errgroup.Group
	var differs atomic.Bool
	for _, some := range bySize(pieces, pieceBytesPerBatch) {
		batches.Go(func() error {
			b := archive.Batch{Pieces: make([]archive.FarmPiece, len(some))}
			for i := range some {
				b.Editions = append(b.Editions, some[i].Mark.Edition)
			}
			var turns errgroup.Group
			var unreadable atomic.Pointer[error]
			next := b.Pieces
			for _, few := range bySize(some, pieceBytesPerTurn) {
				out := next[:len(few)]
				next = next[len(few):]
				if s.turns.Acquire(s.ctx, 1) != nil || s.cpu.Acquire(s.ctx, 1) != nil {
					break
				}
				turns.Go(func() error {
					defer s.turns.Release(1)
					defer s.cpu.Release(1)
					for i := range few {
						summary, err := assemble.Summarize(&few[i])
						if err != nil {
							unreadable.Store(&err)
						}
						if errors.Is(err, assemble.ErrDigest) {
							differs.Store(true)
						}
						out[i] = archive.FarmPiece{Farm: s.farm, Piece: few[i], Summary: summary.Encode()}
					}
					return nil
				})
			}
			_ = turns.Wait()
			if err := s.ctx.Err(); err != nil {
				return err
			}
			if err := unreadable.Load(); err != nil {
				s.log.Error("stored a piece as a gap", "farm", s.farm, "error", *err)
			}
			if err := s.write(s.ctx, &b); err != nil {
				return err
			}
			s.piecesStored.Store(true)
			return s.reopenStored(some)
		})
	}
	if err := batches.Wait(); err != nil || !differs.Load() {
		return err
	}
	return assemble.ErrDigest
}

// check returns assemble.ErrDigest unless headquarters has a span with just the samples that the farm now has.
func (s *session) check(c *records.Check) error {
	if err := s.turns.Acquire(s.ctx, 1); err != nil {
		return err
	}
	defer s.turns.Release(1)
	same, err := assemble.Matches(index.Source(s.ctx, s.archive), assemble.Place{Farm: s.farm, Group: c.Group}, c.Span, c.Digest)
	if err == nil && !same {
		return assemble.ErrDigest
	}
	return err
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
