package pubsub

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	pullPatience = 400 * time.Millisecond
	// lostLimit is how long a cut waits for a machine that may have the only copy.
	lostLimit   = 24 * sample.Hour
	largeEncode = 64 << 10
)

// ErrNotYet says that a source that is still sending has not reached the end of a span.
var ErrNotYet = errors.New("the source has not got that far")

type pullRequest struct {
	Group sample.Group
	Span  sample.Span
}

type pullReply struct {
	Piece *records.Piece // Nil for not yet.
}

// Pull returns a span of a group, compressed by its primary. It waits a moment for a
// span that is about to end.
func (n *Node) Pull(ctx context.Context, g sample.Group, span sample.Span) (records.Piece, error) {
	r := n.routing.Load()
	if r == nil || int(g.Kind) >= len(r.Layout) {
		return records.Piece{}, ErrNotYet
	}
	reply, err := n.pull.Call(ctx, r.Primary(r.Layout.Shard(g)), pullRequest{g, span})
	if err != nil {
		return records.Piece{}, err
	}
	if reply.Piece == nil {
		return records.Piece{}, ErrNotYet
	}
	return *reply.Piece, nil
}

func (n *Node) answerPull(ctx context.Context, request pullRequest) (pullReply, error) {
	r := n.routing.Load()
	if r == nil || int(request.Group.Kind) >= len(r.Layout) {
		return pullReply{}, nil
	}
	shard := r.Layout.Shard(request.Group)
	if request.Span.To < sample.Now()-sample.Second { // A picture may be waiting for a later one.
		n.Yield(ctx)
	}
	if !n.await(ctx, shard, request.Span.To) {
		return pullReply{}, nil
	}
	piece, err := n.piece(ctx, request.Group, request.Span, n.encode)
	return pullReply{&piece}, err
}

// Recorded returns what the farm has of a span so far, for its own pages. It says
// nothing of the last few seconds unless it has them.
func (n *Node) Recorded(ctx context.Context, g sample.Group, span sample.Span) ([]records.Piece, error) {
	now := sample.Now()
	if span.To = min(span.To, now); span.Empty() {
		return nil, nil
	}
	piece, err := n.piece(ctx, g, span, codec.EncodeQuickly)
	piece.Gaps = slices.DeleteFunc(piece.Gaps, func(gap records.Gap) bool {
		coming := gap.Open && gap.Span.To == span.To && now-gap.Span.From < sample.Time(endedAfter)
		if coming {
			piece.Span.To = gap.Span.From
		}
		return coming
	})
	if err != nil || piece.Span.Empty() {
		return nil, err
	}
	return []records.Piece{piece}, nil
}

// piece gathers and compresses what the farm has of a span now.
func (n *Node) piece(ctx context.Context, g sample.Group, span sample.Span, encode func(runs []byte) []byte) (records.Piece, error) {
	got, err := n.Gather(ctx, n.routing.Load().Layout.Shard(g), []sample.KindID{g.Kind}, span)
	if err != nil {
		return records.Piece{}, err
	}
	n.past.weigh(got)
	piece := records.Piece{Group: g, Span: span, Gaps: got.Gaps(0)}
	for i := range piece.Gaps {
		gap, limit := &piece.Gaps[i], lostLimit
		if gap.Reason == records.SourceSilent {
			limit = state.HorizonLimit
		}
		gap.Open = gap.Open && sample.Now()-gap.Span.To < limit
		if gap.Reason == records.CopiesLost || gap.Reason == records.HistoryExpired { // A refill may bring it.
			kept := gap.Span.Clip(sample.Span{From: sample.Now() - GatewayKeeps, To: sample.Forever})
			gap.Open = gap.Open || len(got.Facts.Forgotten.Holes(kept)) > 0
		}
	}
	if runs := got.Found[0].Runs(); len(runs) > 0 {
		piece.Data = encode(runs)
	}
	return piece, nil
}

// encode compresses runs for the link. Large ones take turns.
func (n *Node) encode(runs []byte) []byte {
	if len(runs) > largeEncode {
		n.encoding <- struct{}{}
		defer func() { <-n.encoding }()
	}
	return codec.Encode(runs)
}

// await reports whether the source has reached a time, or has ended short of it.
func (n *Node) await(ctx context.Context, shard history.Shard, until sample.Time) bool {
	n.mu.Lock()
	h := n.hold(shard)
	stalled := h.route == nil || n.faulty(stallChannels, shard)
	if stalled || h.through >= until || n.ended(shard, h) && (h.through > 0 || h.quiet > firstPatience) {
		n.mu.Unlock()
		return !stalled
	}
	w := waiter{until, make(chan struct{})}
	h.waiters = append(h.waiters, w)
	n.mu.Unlock()
	select {
	case <-w.reached:
		return true
	case <-ctx.Done():
	case <-time.After(pullPatience):
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	h.waiters = slices.DeleteFunc(h.waiters, func(x waiter) bool { return x == w })
	return n.Store.Facts(shard).Heard >= until
}
