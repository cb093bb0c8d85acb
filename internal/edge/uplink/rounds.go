package uplink

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The last pieces of windows are as small as their envelopes. So are gaps, and the slivers of a backlog.
// Those that come while the link is busy with earlier ones share a message.

const (
	// A round gathers for as long as the link needs for what is ahead of it, within these limits.
	leastGathering, mostGathering = time.Millisecond, 20 * time.Millisecond
	// It counts only once all of it has crossed, so it takes about roundTime of the link at most, or a packet.
	roundTime, leastRound = 8 * time.Millisecond, 1200
)

// roundKey keeps apart the pieces that go in another order, or by other paths.
type roundKey struct {
	class            satlink.Class
	isLone, endsLone bool
}

type round struct {
	pulls    []*pull
	meanings []unsaved
	pieces   []records.Shipped
	bytes    int
}

// gather has a piece sent with its round. It needs s.mu held.
func (s *session) gather(ctx context.Context, p *pull, meaning unsaved, piece records.Shipped) error {
	key, bytesASecond := roundKey{p.flaggedClass(), p.job.isLone(), p.endsLone()}, s.conn.Rate()/8
	r := s.rounds[key]
	if r == nil {
		r = &round{}
		s.rounds[key] = r
		ahead := time.Duration(s.scheduler.timeFor(s.conn.Queued(p.class, p.rank)))
		s.work.Go(func() error {
			chans.Sleep(ctx, min(max(ahead, leastGathering), mostGathering))
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.sendRound(key, r)
		})
	}
	p.isGathering = true
	r.pulls, r.meanings, r.pieces = append(r.pulls, p), append(r.meanings, meaning), append(r.pieces, piece)
	if r.bytes += len(piece.Data) + pieceOverhead; r.bytes < max(int(bytesASecond*roundTime.Seconds()), leastRound) {
		return nil
	}
	return s.sendRound(key, r)
}

// sendRound does nothing if it has gone. It needs s.mu held.
func (s *session) sendRound(key roundKey, r *round) error {
	if s.rounds[key] != r {
		return nil
	}
	delete(s.rounds, key)
	// Headquarters doesn't say which piece has differed, so all are pulled again.
	whole := unsaved{parts: r.meanings, instead: func() error {
		for _, part := range r.meanings {
			if err := part.instead(); err != nil {
				return err
			}
		}
		return nil
	}}
	return s.sendFor(records.Up{N: s.awaited.add(whole), Round: records.NewRound(r.pieces)}, r.pulls...)
}
