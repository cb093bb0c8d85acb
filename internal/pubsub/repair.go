package pubsub

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/farm"
	"github.com/windsnap/windsnap/internal/history"
	"github.com/windsnap/windsnap/internal/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	repairEvery  = 2 * time.Second
	chunkSamples = 250_000
)

// Chunk returns how long a span of some kinds of a turbine makes one answer of a
// modest size.
func (r *Routing) Chunk(turbine int, kinds []sample.KindID) sample.Time {
	return sample.Time(min(max(chunkSamples/r.Rate(turbine, kinds...), 1), 600) * float64(sample.Second))
}

// runRepairs fills this edge's shards with whatever they should have and don't: a new
// holder's history, and the batches missed around a failover.
func (n *Node) runRepairs(ctx context.Context) {
	var epoch uint64
	var tried map[sample.Group]sample.Spans // Asked for in this view, with no luck.
	for wait := repairEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		case <-n.mend:
			wait = 3 * mesh.Beat // For the gateways' edges to learn of the new holders.
			continue
		}
		wait = repairEvery
		r, retention := n.routing.Load(), n.retention.Load()
		if retention == nil || !n.Healthy() {
			wait = 3 * mesh.Beat
			continue
		}
		if r.View.Epoch != epoch {
			epoch, tried = r.View.Epoch, map[sample.Group]sample.Spans{}
		}
		filled := true
		for shard, rt := range r.routes {
			if slices.Contains(rt.holders, n.Self) && n.repair(ctx, r, shard, tried) != nil {
				filled, wait = false, 5*mesh.Beat
			}
		}
		if filled && r.Member.Role == farm.Joining {
			n.Mesh.SetFilled(r.Member.Since)
		}
	}
}

func (n *Node) repair(ctx context.Context, r *Routing, shard history.Shard, tried map[sample.Group]sample.Spans) error {
	n.mu.Lock()
	h := n.hold(shard)
	through, isNew := max(h.through, sample.At(h.since)), time.Since(h.since) < endedAfter
	n.mu.Unlock()
	retention := n.retention.Load()
	for _, kind := range r.routes[shard].kinds {
		g := sample.Group{Turbine: shard.Turbine, Kind: kind}
		needed := retention.Needed(g, through)
		if len(needed) == 0 {
			continue
		}
		all := sample.Span{From: needed[0].From, To: through}
		holes := needed.Minus(n.Store.Covered(shard, kind, all))
		if len(holes) == 0 {
			delete(tried, g)
			continue
		}
		tried[g] = tried[g].Clip(all)
		chunk := r.Chunk(shard.Turbine, []sample.KindID{kind})
		for _, hole := range slices.Backward(holes.Minus(tried[g])) {
			for size := chunk; !hole.Empty(); {
				span := sample.Span{From: max(hole.From, hole.To-size), To: hole.To}
				got, err := n.Gather(ctx, shard, []sample.KindID{kind}, span)
				if err != nil {
					return err
				}
				n.Store.Put(g, got.Found[0].Extracts)
				n.Store.Learn(shard, got.Facts)
				hole.To, size = span.From, chunk
				if len(got.Found[0].Extracts) == 0 {
					size = min(2*span.Len(), 64*chunk)
				}
				if isNew && got.Facts.Through > 0 {
					span.To = min(span.To, got.Facts.Through) // The rest may be on its way to the other holder.
				}
				tried[g] = tried[g].Add(span)
			}
		}
	}
	return nil
}
