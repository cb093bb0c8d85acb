package pubsub

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var errUnsure = errors.New("too much of the farm is out of reach to tell what is lost")

type readRequest struct {
	Shard history.Shard
	Kinds []sample.KindID
	Spans []sample.Span // One for each kind.
}

type readReply struct {
	Found   []history.Found
	Facts   history.Facts
	Witness witness
}

func (n *Node) answerRead(_ context.Context, request readRequest) (readReply, error) {
	// The facts come first: all that they say has been sent is then in what is found.
	reply := readReply{Facts: n.Store.Facts(request.Shard), Witness: n.witness()}
	for i, kind := range request.Kinds {
		reply.Found = append(reply.Found, n.Store.Read(request.Shard, kind, request.Spans[i]))
	}
	return reply, nil
}

// Gathered is all that the farm has of some kinds of a shard in a span.
type Gathered struct {
	Found     []history.Found // By kind, as asked.
	Facts     history.Facts
	span      sample.Span
	down      []string // Members that could not be asked.
	witnesses []witness
}

// Gather finds a span on whichever edges have it: this one first, then the holders,
// then the rest. It fails rather than call anything missing while a live edge has not answered.
func (n *Node) Gather(ctx context.Context, shard history.Shard, kinds []sample.KindID, span sample.Span) (*Gathered, error) {
	r := n.routing.Load()
	if r == nil {
		return nil, errUnsure
	}
	g := &Gathered{Found: make([]history.Found, len(kinds)), span: span}
	order := slices.Concat([]string{n.Self}, state.Rank(r.Live, shardKey(shard)), r.View.With(state.Live, state.Joining, state.Down))
	var unsure error
	heardPrimary := false
	for i, edge := range order {
		if slices.Contains(order[:i], edge) {
			continue
		}
		request, missing := readRequest{Shard: shard, Kinds: kinds}, sample.Span{}
		for k := range kinds {
			var hull sample.Span
			for _, hole := range g.Found[k].Covered().Holes(span) {
				hull = hull.Hull(hole)
			}
			request.Spans, missing = append(request.Spans, hull), missing.Hull(hull)
		}
		// What a source hasn't sent to its primary, it hasn't sent to anyone.
		sent := max(g.Facts.Through, g.Facts.Heard)
		if missing.Empty() || heardPrimary && g.Facts.Through > 0 && missing.From >= sent && g.Facts.Watched.Covers(missing) {
			return g, nil
		}
		reply, err := n.read.Call(ctx, edge, request)
		if err != nil {
			g.down = append(g.down, edge)
			if r.View.Edges[edge].Role == state.Live {
				unsure = err
			}
			continue
		}
		heardPrimary = heardPrimary || edge == order[1]
		g.Facts.Merge(reply.Facts)
		g.witnesses = append(g.witnesses, reply.Witness)
		for k, found := range reply.Found {
			g.Found[k].Merge(found)
		}
	}
	for k := range kinds {
		if !g.Found[k].Covered().Covers(span) && (unsure != nil || !n.Healthy()) {
			return nil, errors.Join(errUnsure, unsure)
		}
	}
	return g, nil
}

// Gaps explains what is missing of the k-th kind. A gap is Open if a source or a
// machine that comes back could still fill it.
func (g *Gathered) Gaps(k int) []records.Gap {
	var gaps []records.Gap
	left := g.Found[k].Covered().Holes(g.span)
	explain := func(gap records.Gap) {
		spans := left.Clip(gap.Span)
		if gap.Reason == records.SourceSilent {
			spans = spans.Minus(g.Facts.Watched.Holes(gap.Span))
		}
		for _, span := range spans {
			gaps = append(gaps, records.Gap{Span: span, Reason: gap.Reason, Detail: gap.Detail, Open: gap.Open})
		}
		left = left.Minus(spans)
	}
	unsent := sample.Span{From: max(g.Facts.Through, g.Facts.Heard), To: sample.Forever}
	for _, budget := range []bool{true, false} {
		for _, gap := range g.Found[k].Lost {
			if gap.Open = len(g.down) > 0; budget == (gap.Reason != records.HistoryExpired) {
				explain(gap)
			}
		}
	}
	for _, gap := range g.Facts.Gaps {
		explain(gap)
	}
	explain(records.Gap{Span: unsent, Reason: records.SourceSilent, Open: true})
	lost := records.Gap{Span: unsent, Reason: records.CopiesLost, Open: true, Detail: "no edge machine that is running now was recording it"}
	if len(g.down) > 0 {
		lost.Detail = "out of reach: edge machine " + strings.Join(slices.Sorted(slices.Values(g.down)), ", ")
	}
	explain(lost)
	lost.Span, lost.Open = g.span, len(g.down) > 0
	explain(lost)
	return gaps
}
