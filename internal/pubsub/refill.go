package pubsub

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/chans"
	"github.com/windsnap/windsnap/internal/history"
	"github.com/windsnap/windsnap/internal/mesh"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

// These lie apart from the others, so that the kinds from NextKind on keep their numbers.
const (
	kindHoles mesh.Kind = 128 + iota
	kindRefill
)

const (
	// refillAtOnce is how much is recalled before the holders get it.
	refillAtOnce = sample.Second
	// refillBytes is how much an edge recalls in a second, from all its gateways.
	refillBytes = 16 << 20
)

// holes is what cuts want of some groups, and no edge in reach has.
type holes map[sample.Group]sample.Spans

// refill is a span that a gateway has sent again, for one holder.
type refill struct {
	Span   sample.Span
	Groups []sample.Group
	Runs   [][]byte // One for each group.
	// Gap is what the source declared just before the span, if it has shown both sides of that.
	Gap report.Gap
}

// refills is an edge's part in getting holes filled by the gateways, beside their live batches.
type refills struct {
	reported chan holes
	store    *mesh.Method[refill, struct{}]

	mu     sync.Mutex
	open   map[*session]holes // What each session's goroutine has yet to recall.
	freeAt time.Time          // When the bytes so far will have been paid for.
}

func (n *Node) registerRefills() {
	n.refills.reported, n.refills.open = make(chan holes, 64), map[*session]holes{}
	n.refills.store = mesh.NewMethod(n.Mesh, kindRefill, n.answerRefill)
	n.Mesh.Handle(kindHoles, func(from string, body []byte) {
		var reported holes
		if err := report.Unmarshal(body, &reported); err != nil {
			n.Log.Error("unreadable list of holes", "from", from, "error", err)
			return
		}
		select {
		case n.refills.reported <- reported:
		default: // The next repair reports them again.
		}
	})
}

// reportHoles takes what a repair has not found. It tells every edge of the part that a
// cut wants and a gateway may still have, since the gateway may be on any of them.
func (n *Node) reportHoles(r *Routing, lacks []lack) {
	found, pinned := holes{}, n.retention.Load().Pinned
	kept := sample.Span{From: sample.Now() - GatewayKeeps, To: sample.Forever}
	for _, l := range lacks {
		for k, kind := range l.Kinds {
			g := sample.Group{Turbine: l.Shard.Turbine, Kind: kind}
			if wanted := l.Spans[k].Clip(kept).Minus(pinned[g].Holes(kept)); len(wanted) > 0 && r.Primary(l.Shard) == n.Self {
				found[g] = wanted
			}
		}
	}
	if len(found) > 0 {
		for edge := range n.Mesh.Statuses() {
			n.Mesh.SendRecord(edge, kindHoles, found)
		}
	}
}

// runRefills gives reported holes to the sessions that can fill them.
func (n *Node) runRefills(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case reported := <-n.refills.reported:
			n.sessionsMu.Lock()
			sessions := slices.Collect(maps.Values(n.sessions))
			n.sessionsMu.Unlock()
			for _, s := range sessions {
				if own := s.own(reported); len(own) > 0 && n.refills.add(s, own) {
					work.Go(func() { s.refill(ctx) })
				}
			}
		}
	}
}

// own returns the holes that are the session's source's, and that its live batches have passed.
func (s *session) own(reported holes) holes {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.source.Recall == nil {
		return nil
	}
	own := holes{}
	for _, shard := range s.shards {
		for _, kind := range s.routing.routes[shard].kinds {
			g := sample.Group{Turbine: shard.Turbine, Kind: kind}
			if spans := reported[g].Clip(sample.Span{To: s.safeTo}); len(spans) > 0 {
				own[g] = spans
			}
		}
	}
	return own
}

// add reports whether the session needs a goroutine for its holes.
func (f *refills) add(s *session, own holes) (idle bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if idle = f.open[s] == nil; idle {
		f.open[s] = holes{}
	}
	maps.Copy(f.open[s], own)
	return idle
}

// next strikes off a span, and returns the start of the session's earliest hole and the
// groups that lack something there. With no groups, the session's goroutine must end.
func (f *refills) next(s *session, done sample.Span) (span sample.Span, groups []sample.Group) {
	f.mu.Lock()
	defer f.mu.Unlock()
	open := f.open[s]
	span.From = sample.Forever
	for g := range open {
		if open[g] = open[g].Minus(sample.Spans{}.Add(done)); len(open[g]) == 0 {
			delete(open, g)
		} else if first := open[g][0]; first.From < span.From {
			span = first
		}
	}
	if len(open) == 0 {
		delete(f.open, s)
		return span, nil
	}
	span.To = min(span.To, span.From+refillAtOnce)
	for g, spans := range open {
		if spans.Meets(span) {
			groups = append(groups, g)
		}
	}
	return span, groups
}

// pay returns how long to wait after recalling some bytes.
func (f *refills) pay(bytes int) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	wait := max(0, time.Until(f.freeAt)) + time.Duration(bytes)*time.Second/refillBytes
	f.freeAt = time.Now().Add(wait)
	return wait
}

// refill recalls the session's holes, oldest first, as the gateway forgets those first.
func (s *session) refill(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.open, cancel)()
	var done sample.Span
	var last sample.Time // The end of the batch before.
	for {
		span, groups := s.node.refills.next(s, done)
		if groups == nil {
			return
		}
		got, err := s.recall(ctx, span, groups, last)
		if err != nil || got.Span.Empty() {
			done = sample.Span{To: sample.Forever}
			continue
		}
		s.node.deliver(ctx, got)
		done, last = sample.Span{From: span.From, To: got.Span.To}, got.Span.To
	}
}

// recall gets batches until it has passed a span, or come to a gap.
func (s *session) recall(ctx context.Context, span sample.Span, groups []sample.Group, last sample.Time) (refill, error) {
	got, runs := refill{Groups: groups}, make([]sample.Builder, len(groups))
	s.mu.Lock()
	passed := s.safeTo
	s.mu.Unlock()
	for at := span.From; at < span.To; at = got.Span.To {
		b, err := s.source.Recall(ctx, at)
		if err != nil {
			return got, err
		}
		if b.Span.To <= at || b.Span.To > passed || at > span.From && b.Span.From != at {
			break
		}
		if at == last && b.Span.From > at && b.Before != "" {
			got.Gap = report.Gap{Span: sample.Span{From: at, To: b.Span.From}, Reason: b.Before}
		}
		got.Span = got.Span.Hull(b.Span)
		for r := range sample.Runs(b.Runs) {
			if i := slices.Index(groups, sample.Group{Turbine: s.source.Turbine, Kind: r.Kind}); i >= 0 {
				runs[i].Add(r)
			}
		}
		if !chans.Sleep(ctx, s.node.refills.pay(len(b.Runs))) {
			return got, ctx.Err()
		}
	}
	for i := range runs {
		got.Runs = append(got.Runs, runs[i].Bytes())
	}
	return got, nil
}

// deliver gives each holder its groups. One that misses them copies or reports them at its next repair.
func (n *Node) deliver(ctx context.Context, got refill) {
	r, byHolder := n.routing.Load(), map[string]refill{}
	for i, g := range got.Groups {
		if rt := r.routes[r.Layout.Shard(g)]; rt != nil {
			for _, edge := range rt.holders {
				part := byHolder[edge]
				byHolder[edge] = refill{got.Span, append(part.Groups, g), append(part.Runs, got.Runs[i]), got.Gap}
			}
		}
	}
	for edge, part := range byHolder {
		if _, err := n.refills.store.Call(ctx, edge, part); err != nil {
			n.Log.Debug("a holder has missed a refill", "error", err)
		}
	}
}

func (n *Node) answerRefill(_ context.Context, got refill) (struct{}, error) {
	r := n.routing.Load()
	for i, g := range got.Groups {
		if !got.Gap.Span.Empty() && r != nil && int(g.Kind) < len(r.Layout) {
			n.Store.Learn(r.Layout.Shard(g), history.Facts{Gaps: []report.Gap{got.Gap}, Watched: sample.Spans{got.Gap.Span}})
		}
		n.Store.Put(g, []history.Extract{{Span: got.Span, Runs: got.Runs[i]}})
	}
	return struct{}{}, nil
}
