package history

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// syncEvery keeps each sync short, so that the ledger's own never waits long behind one.
const syncEvery = 4 << 20

// move is a segment on its way to the disk.
type move struct {
	group   sample.Group
	segment *segment
	size    int64
}

// Flush writes and syncs what Sweep has sent to disk, the outbox first, and deletes
// the files that nothing needs. After an error the segments stay in memory, and the
// next Flush tries again. One goroutine calls it.
func (s *Store) Flush(now sample.Time) {
	for moves := s.nextMoves(); len(moves) > 0; moves = s.nextMoves() {
		if err := s.write(moves, now); err != nil {
			s.opts.Log.Error("samples could not be written to disk", "error", err)
			s.mu.Lock()
			s.pending, s.problems[records.DiskFailed] = append(moves, s.pending...), now
			s.mu.Unlock()
			break
		}
	}
	s.disk.collect(now)
	s.saveLosses()
}

// nextMoves takes a few megabytes of moves, all to one tier.
func (s *Store) nextMoves() []move {
	s.mu.Lock()
	defer s.mu.Unlock()
	to := hold
	if slices.ContainsFunc(s.pending, func(m move) bool { return m.segment.tier == outbox }) {
		to = outbox
	}
	var moves []move
	var size int64
	s.pending = slices.DeleteFunc(s.pending, func(m move) bool {
		switch {
		case m.segment.dropped:
			s.queued[m.segment.tier] -= m.size
		case m.segment.tier == to && size < syncEvery:
			moves, size = append(moves, m), size+m.size
		default:
			return false
		}
		return true
	})
	return moves
}

func (s *Store) write(moves []move, now sample.Time) error {
	to := moves[0].segment.tier
	records := make([]record, len(moves))
	for i, m := range moves {
		s.mu.Lock()
		runs, at, dropped := m.segment.runs, m.segment.at, m.segment.dropped
		if !dropped {
			at.file.use()
		}
		s.mu.Unlock()
		records[i] = record{group: m.group, span: m.segment.span, runs: runs, skip: dropped}
		if at.file != nil && !dropped {
			var err error
			if records[i].runs, err = s.disk.read(at); err != nil {
				records[i].skip = true // It stays where it is, and a read reports the damage.
			}
		}
	}
	places, err := s.disk.append(to, records, now)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, m := range moves {
		seg := m.segment
		s.queued[to] -= m.size
		seg.moving = false
		if !seg.dropped && !records[i].skip {
			s.memory -= int64(len(seg.runs))
			seg.at.file.release()
			seg.runs, seg.at = nil, places[i]
			seg.at.file.use()
		}
	}
	return nil
}
