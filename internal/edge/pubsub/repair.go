package pubsub

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	repairEvery = 2 * time.Second
	// repairSoon lets the gateways' edges learn of new holders first.
	repairSoon   = 3 * mesh.Beat
	chunkSamples = 250_000
)

// lack is what this edge should have of a shard and doesn't.
type lack struct {
	Shard history.Shard
	Kinds []sample.KindID
	Spans []sample.Spans
}

// offer is what another edge has of a lack.
type offer struct {
	Facts history.Facts
	Spans []sample.Spans
}

func (n *Node) answerLacks(_ context.Context, lacks []lack) ([]offer, error) {
	offers := make([]offer, len(lacks))
	for i, l := range lacks {
		offers[i].Facts = n.Store.Facts(l.Shard)
		for k, kind := range l.Kinds {
			offers[i].Spans = append(offers[i].Spans, l.Spans[k].Minus(n.Store.Lacks(l.Shard, kind, l.Spans[k], false)))
		}
	}
	return offers, nil
}

// runRepairs fills this edge's shards with whatever they should have and don't: a new
// holder's history, and the batches missed around a failover.
func (n *Node) runRepairs(ctx context.Context) {
	for wait := repairEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.mend:
			time.Sleep(repairSoon)
		case <-time.After(wait):
		}
		r := n.routing.Load()
		if wait = repairSoon; n.retention.Load() == nil || !n.Healthy() || n.repair(ctx, r) != nil {
			continue
		}
		if wait = repairEvery; r.Member.Role == state.Joining {
			n.Mesh.SetFilled(r.Member.Since)
		}
	}
}

func (n *Node) lacks(r *Routing) []lack {
	var lacks []lack
	retention := n.retention.Load()
	for shard, rt := range r.routes {
		if !slices.Contains(rt.holders, n.Self) {
			continue
		}
		n.mu.Lock()
		h := n.hold(shard)
		// Up to a second after it became a holder, batches may have gone only to the others.
		through := max(h.through, sample.At(h.since)+sample.Second, n.Store.Facts(shard).Heard)
		quiet := h.quiet >= askAfter // The source may have got further with another edge.
		n.mu.Unlock()
		l := lack{Shard: shard}
		for _, kind := range rt.kinds {
			needed := retention.Needed(sample.Group{Turbine: shard.Turbine, Kind: kind}, through)
			if holes := n.Store.Lacks(shard, kind, needed, true); len(holes) > 0 {
				l.Kinds, l.Spans = append(l.Kinds, kind), append(l.Spans, holes)
			}
		}
		if l.Kinds != nil || quiet {
			lacks = append(lacks, l)
		}
	}
	return lacks
}

// repair asks each other edge in turn what it has of this one's lacks, and copies that.
// What nobody has is left to the gateways. It fails if a live edge doesn't answer.
func (n *Node) repair(ctx context.Context, r *Routing) error {
	lacks := n.lacks(r)
	var errs []error
	for _, edge := range r.View.With(state.Live, state.Joining, state.Down) {
		if edge == n.Self || len(lacks) == 0 {
			continue
		}
		offers, err := n.offers.Call(ctx, edge, lacks)
		if err == nil {
			err = n.copyOffers(ctx, r, edge, lacks, offers)
		}
		if r.View.Edges[edge].Role == state.Live {
			errs = append(errs, err)
		}
	}
	err := errors.Join(errs...)
	if err == nil {
		n.reportHoles(r, lacks)
	}
	return err
}

func (n *Node) copyOffers(ctx context.Context, r *Routing, edge string, lacks []lack, offers []offer) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(2)
	for i, o := range offers {
		l := &lacks[i]
		o.Facts.Watched = o.Facts.Watched.Clip(sample.Span{To: sample.Now()}) // It may stop at any time.
		n.Store.Learn(l.Shard, o.Facts)
		for k, spans := range o.Spans {
			if len(spans) > 0 {
				l.Spans[k] = l.Spans[k].Minus(spans)
				copies.Go(func() error { return n.copySpans(ctx, r, edge, l.Shard, l.Kinds[k], spans) })
			}
		}
	}
	return copies.Wait()
}

func (n *Node) copySpans(ctx context.Context, r *Routing, edge string, shard history.Shard, kind sample.KindID, spans sample.Spans) error {
	chunk := sample.Time(min(max(chunkSamples/r.Rate(shard.Turbine, kind), 1), 60) * float64(sample.Second))
	for _, span := range spans {
		for ; !span.Empty(); span.From += chunk {
			n.Yield(ctx)
			part := span.Clip(sample.Span{From: span.From, To: span.From + chunk})
			reply, err := n.read.Call(ctx, edge, readRequest{shard, []sample.KindID{kind}, []sample.Span{part}})
			if err != nil {
				return err
			}
			n.Store.Put(sample.Group{Turbine: shard.Turbine, Kind: kind}, reply.Found[0].Extracts)
		}
	}
	return nil
}
