package uplink

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A lone window's end that is late is also taken from its lane's standby, and sent as a copy. So a picture
// doesn't wait until a failed edge has been given up, or a lane that has moved has started. The pull goes on as ever.

const (
	// The farm is asked every endAskedEvery, until endAskedFor after the end. It turns to the standby only if something has failed.
	endAskedEvery = 25 * time.Millisecond
	endAskedFor   = 1500 * sample.Millisecond
)

// ending is the pulls that end one window on one turbine.
type ending []*pull

// endsLone reports whether a pull is the last of a lone window that is on time.
func (p *pull) endsLone() bool {
	return p.job.isLone() && p.span.To == p.job.Span.To && p.class == satlink.Tail && p.edition == 0
}

// endings sorts out those of some pulls that end a lone window for the first time.
func (s *scheduler) endings(pulls []*pull) (list []ending) {
	for _, p := range pulls {
		sh := s.group(p.group)
		if !p.endsLone() || p.span.To <= sh.endedThrough {
			continue
		}
		sh.endedThrough = p.span.To
		i := slices.IndexFunc(list, func(e ending) bool { return e[0].span == p.span && e[0].group.Turbine == p.group.Turbine })
		if i < 0 {
			i, list = len(list), append(list, nil)
		}
		list[i] = append(list[i], p)
	}
	return list
}

// isOwed reports whether nothing of a span has been sent.
func (s *scheduler) isOwed(g sample.Group, span sample.Span) bool {
	sh := s.group(g)
	return !sh.filled.Meets(span) && !sh.saved.Meets(span)
}

// watchEndings needs s.mu held.
func (s *session) watchEndings(ctx context.Context, pulls []*pull) {
	if !s.Copies.usesStandbys() || s.conn.Rate() < roomyBits {
		return
	}
	for _, e := range s.scheduler.endings(pulls) {
		s.work.Go(func() error { return s.copyIfLate(ctx, e) })
	}
}

func (s *session) copyIfLate(ctx context.Context, e ending) error {
	span, now := e[0].span, sample.Now()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(span.To+endAskedFor-now))
	defer cancel()
	for wait := time.Duration(span.To - now); chans.Sleep(ctx, max(wait, endAskedEvery)); wait = 0 {
		kinds := s.owedKinds(e)
		if len(kinds) == 0 {
			break
		}
		pieces, marks := s.Farm.PullCopies(ctx, e[0].group.Turbine, sample.KindsOf(kinds...), span)
		if s.awaitLead(ctx) != nil {
			break // It is too late for a copy, or watchLead is about to end the session.
		}
		if err := s.sendEnds(e[0], pieces, marks); err != nil {
			return err
		}
		for i := range pieces {
			e = slices.DeleteFunc(e, func(p *pull) bool { return p.group == pieces[i].Group })
		}
	}
	return nil
}

func (s *session) owedKinds(e ending) (kinds []sample.KindID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range e {
		if s.scheduler.isOwed(p.group, p.span) {
			kinds = append(kinds, p.group.Kind)
		}
	}
	return kinds
}

// sendEnds sends a copy of those pieces that are still owed, with a pull's rank.
func (s *session) sendEnds(like *pull, pieces []records.Piece, marks []records.Mark) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var up records.Up
	for i, piece := range pieces {
		// A late batch may take another's place. Field samples that are whole and on time can only be resent, and each takeover lists those as late.
		_, isField := piece.WithoutTimed()
		if piece.Span.From < s.scheduler.unsentFrom(piece.Group, sample.Now()) {
			continue
		}
		if !s.scheduler.isOwed(piece.Group, piece.Span) || !isField && len(piece.Data) > 0 && s.scheduler.editionOf(piece.Group, piece.Span) != 0 {
			continue
		}
		if !isField {
			piece, _ = piece.WithoutRate() // Its samples have numbers.
		}
		up.Pieces, up.Marks = append(up.Pieces, piece), append(up.Marks, marks[i])
	}
	if len(up.Pieces) == 0 {
		return nil
	}
	s.Log.Debug("a window's end is late, so a copy goes", "turbine", like.group.Turbine, "from", up.Marks[0].By, "groups", len(up.Pieces))
	conn, isCopying := s.conn.(copying)
	if !isCopying {
		conn = copying{s.conn}
	}
	return conn.Send(records.Marshal(up), satlink.Tail, like.rank)
}
