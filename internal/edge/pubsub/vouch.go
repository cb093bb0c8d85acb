package pubsub

import (
	"cmp"
	"context"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// What the farm knew of a silence is lost with the shard's holders. The gateway can show it
// again, but only by its last batch before the silence: it may just have forgotten the rest.

// vouches reports whether the source itself answers recalls. An edge that answers for one doesn't know what it sent elsewhere.
func (s *session) vouches() bool { return s.source.Recall != nil && !s.source.Noted }

// vouchForGap returns what is known of the gap before a recalled batch, if the source shows
// its other side too. known is the end of a batch that it has shown, or zero.
func (s *session) vouchForGap(ctx context.Context, gap records.Gap, known sample.Time) (history.Facts, error) {
	if gap.Span.From != known {
		if !s.vouches() {
			return history.Facts{}, nil
		}
		start, err := s.gapStart(ctx, gap.Span)
		if start == 0 {
			return history.Facts{}, err
		}
		gap.Span.From = start
	}
	return history.Facts{Gaps: []records.Gap{gap}, Watched: sample.Spans{gap.Span}}, nil
}

// gapStart returns the end of the source's last batch before a span in which it has none, or
// zero. Every other question halves the search, since a source need not join its batches.
func (s *session) gapStart(ctx context.Context, gap sample.Span) (sample.Time, error) {
	start := sample.Span{To: gap.From} // Its From is the end of a batch, once one is found.
	for halve := false; ; halve = !halve {
		from := start.From
		if halve {
			from += start.Len() / 2
		}
		b, err := s.source.Recall(ctx, sample.Span{From: from, To: gap.To}, nil)
		switch {
		case err != nil:
			return 0, err
		case from < b.Span.To && b.Span.To <= start.To:
			start.From = b.Span.To
		case b.Span.From != gap.To:
			return 0, nil
		case from == start.From:
			return from, nil
		default:
			start.To = from
		}
	}
}

// resting reports whether the source has stopped sending, and can be asked about that. The caller holds s.mu.
func (s *session) resting() bool {
	last := cmp.Or(s.end, sample.At(s.opened))
	return s.vouches() && len(s.unacked) == 0 && last < sample.Now()-sample.Time(leastPatience)
}

// vouchForRest tells the groups' holders if the source shows a batch that ends at end, and has none after it.
func (s *session) vouchForRest(ctx context.Context, end sample.Time, groups []sample.Group) {
	rest := sample.Span{From: end, To: sample.Now()}
	nextEndsAt := func(after, want sample.Time) bool {
		b, err := s.source.Recall(ctx, sample.Span{From: after, To: rest.To}, nil)
		return err == nil && b.Span.To == want
	}
	if end != 0 && s.vouches() && nextEndsAt(end-1, end) && nextEndsAt(end, 0) && s.reached() == end {
		s.node.deliver(ctx, refill{
			Span: sample.Span{From: end, To: end}, Groups: groups, Runs: make([][]byte, len(groups)),
			Facts: history.Facts{Watched: sample.Spans{}.Add(rest)},
		})
	}
}

// believed leaves out a silence that is still going on, until it has been declared. Before
// that, a holder would take it for a time in which the farm was deaf, and wait longer.
func (n *Node) believed(shard history.Shard, got *refill) history.Facts {
	n.mu.Lock()
	defer n.mu.Unlock()
	facts := got.Facts
	if h := n.hold(shard); h.skipped <= h.through {
		facts.Watched = facts.Watched.Clip(sample.Span{To: got.Span.From})
	}
	return facts
}
