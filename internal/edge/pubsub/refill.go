package pubsub

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// GatewayKeeps is how far back a gateway can send again.
	GatewayKeeps = 2 * sample.Minute
	// A cut's holes are recalled cutStep at a time, since live batches wait behind an answer,
	// and at cutBytes a second from all of an edge's gateways.
	cutStep  = 200 * sample.Millisecond
	cutBytes = 16 << 20
)

// holes is what no edge in reach has of some groups.
type holes map[sample.Group]sample.Spans

// wanted is the holes that tasks wait for, and those that only cuts want.
type wanted struct{ Tasks, Cuts holes }

// refill is a gateway's answer, for one holder.
type refill struct {
	Span   sample.Span
	Groups []sample.Group
	Runs   [][]byte // One for each group.
	// Facts explain what the answer leaves out before Span.
	Facts history.Facts
}

// refills is an edge's part in getting holes filled by the gateways, beside their live batches.
type refills struct {
	reported chan wanted
	store    *mesh.Method[refill, struct{}]

	mu     sync.Mutex
	open   map[*session]wanted // What each session's goroutine has yet to recall.
	freeAt time.Time           // When the cuts' bytes so far will have been paid for.
}

func (n *Node) registerRefills() {
	n.refills.reported, n.refills.open = make(chan wanted, 1024), map[*session]wanted{}
	n.refills.store = mesh.NewMethod(n.Mesh, kindRefill, n.answerRefill)
	n.Mesh.Handle(kindHoles, func(from string, body []byte) {
		var w wanted
		if err := records.Unmarshal(body, &w); err != nil {
			n.Log.Error("unreadable list of holes", "from", from, "error", err)
			return
		}
		select {
		case n.refills.reported <- w:
		default: // Holes are reported until they are filled.
		}
	})
}

// Recall asks gateways for holes that a task waits for. The holders get either the samples
// or Facts.Forgotten, unless something fails on the way, so ask again while neither has come.
func (n *Node) Recall(lost map[sample.Group]sample.Spans) { n.report(wanted{Tasks: lost}) }

// report tells every edge, since a gateway may be on any of them.
func (n *Node) report(w wanted) {
	for edge := range n.Mesh.Statuses() {
		n.Mesh.SendRecord(edge, kindHoles, w)
	}
}

// reportHoles takes what a repair has not found, and asks for the part that a cut wants.
func (n *Node) reportHoles(r *Routing, lacks []lack) {
	found, pinned := holes{}, n.retention.Load().Pinned
	kept := sample.Span{From: sample.Now() - GatewayKeeps, To: sample.Forever}
	for _, l := range lacks {
		if r.Primary(l.Shard) != n.Self {
			continue
		}
		forgotten := n.Store.Facts(l.Shard).Forgotten
		for k, kind := range l.Kinds {
			g := sample.Group{Turbine: l.Shard.Turbine, Kind: kind}
			if spans := l.Spans[k].Clip(kept).Minus(pinned[g].Holes(kept)).Minus(forgotten); len(spans) > 0 {
				found[g] = spans
			}
		}
	}
	if len(found) > 0 {
		n.report(wanted{Cuts: found})
	}
}

// runRefills gives reported holes to the sessions of their sources.
func (n *Node) runRefills(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case w := <-n.refills.reported:
			n.sessionsMu.Lock()
			sessions := slices.Collect(maps.Values(n.sessions))
			n.sessionsMu.Unlock()
			for _, s := range sessions {
				if own := (wanted{s.own(w.Tasks), s.own(w.Cuts)}); len(own.Tasks)+len(own.Cuts) > 0 && n.refills.add(s, own) {
					work.Go(func() { s.refill(ctx) })
				}
			}
		}
	}
}

// own returns the holes that are the session's source's, and that its live batches have passed,
// or all of them if it is resting.
func (s *session) own(reported holes) holes {
	own := holes{}
	s.mu.Lock()
	defer s.mu.Unlock()
	passed := sample.Span{To: s.end}
	if s.resting() {
		passed.To = sample.Forever
	}
	for g, spans := range reported {
		if layout := s.routing.Layout; g.Turbine == s.source.Turbine && int(g.Kind) < len(layout) && slices.Contains(s.shards, layout.Shard(g)) {
			if spans = spans.Clip(passed); len(spans) > 0 {
				own[g] = spans
			}
		}
	}
	return own
}

// add reports whether the session needs a goroutine for its holes.
func (f *refills) add(s *session, w wanted) (idle bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	open, busy := f.open[s]
	if !busy {
		f.open[s] = w
		return true
	}
	for g, spans := range w.Tasks {
		open.Tasks[g] = open.Tasks[g].Union(spans)
	}
	maps.Copy(open.Cuts, w.Cuts) // A repair reports all of a group's.
	return false
}

// earliest returns the first hole, cut to a length, and the groups that lack something in it.
func (h holes) earliest(length sample.Time) (span sample.Span, groups []sample.Group) {
	for _, spans := range h {
		if span.Empty() || spans[0].From < span.From {
			span = spans[0]
		}
	}
	span.To = min(span.To, span.From+length)
	for g, spans := range h {
		if spans.Meets(span) {
			groups = append(groups, g)
		}
	}
	return span, groups
}

func (h holes) strike(span sample.Span, groups []sample.Group) {
	for _, g := range groups {
		if h[g] = h[g].Minus(sample.Spans{span}); len(h[g]) == 0 {
			delete(h, g)
		}
	}
}

// next strikes off what is done, and returns what to recall: for tasks first, and oldest first,
// as a gateway forgets that first. With no groups, the session's goroutine must end.
func (f *refills) next(s *session, done sample.Span, of []sample.Group) (span sample.Span, groups []sample.Group, urgent bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	open := f.open[s]
	open.Tasks.strike(done, of)
	open.Cuts.strike(done, of)
	if urgent = len(open.Tasks) > 0; urgent {
		span, groups = open.Tasks.earliest(GatewayKeeps)
	} else {
		span, groups = open.Cuts.earliest(cutStep)
	}
	if groups == nil {
		delete(f.open, s)
	}
	return span, groups, urgent
}

// pay returns how long to wait after recalling some bytes for cuts.
func (f *refills) pay(bytes int) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	wait := max(0, time.Until(f.freeAt)) + time.Duration(bytes)*time.Second/cutBytes
	f.freeAt = time.Now().Add(wait)
	return wait
}

// refill recalls the session's holes until none is left. Once it is closed, each fails at once.
func (s *session) refill(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.open, cancel)()
	var done sample.Span
	var groups []sample.Group
	var last sample.Time // The end of the answer before.
	for {
		var urgent bool
		if done, groups, urgent = s.node.refills.next(s, done, groups); groups == nil {
			return
		}
		if end := s.reached(); done.From >= end {
			s.vouchForRest(ctx, end, groups)
			done.To = sample.Forever
			continue
		}
		b, err := s.recall(ctx, done, groups)
		got := refill{Span: b.Span, Groups: groups, Runs: split(b.Runs, groups)}
		left := sample.Span{From: done.From, To: b.Span.From}
		if err == nil && b.Before != "" && !left.Empty() {
			got.Facts, err = s.vouchForGap(ctx, records.Gap{Span: left, Reason: b.Before}, last)
		}
		if err != nil {
			done = sample.Span{To: sample.Forever}
			continue
		}
		got.Facts.Forgotten = sample.Spans{}.Add(left)
		s.node.deliver(ctx, got)
		if done.To, last = b.Span.To, b.Span.To; !urgent {
			chans.Sleep(ctx, s.node.refills.pay(len(b.Runs)))
		}
	}
}

// recall returns a batch that ends after the span's start. If the source has nothing of
// the span, that may be an empty one at the end of what it has sent.
func (s *session) recall(ctx context.Context, span sample.Span, groups []sample.Group) (b ingest.Batch, err error) {
	end := s.reached()
	if s.source.Recall != nil {
		kinds := make([]sample.KindID, len(groups))
		for i, g := range groups {
			kinds[i] = g.Kind
		}
		b, err = s.source.Recall(ctx, span, kinds)
	}
	if b.Span.To <= span.From {
		b = ingest.Batch{Span: sample.Span{From: end, To: end}}
	}
	return b, err
}

// reached returns the end of the session's last batch or, if it has had none, of the farm's.
func (s *session) reached() sample.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.end, s.found)
}

func split(runs []byte, groups []sample.Group) [][]byte {
	builders, out := make([]sample.Builder, len(groups)), make([][]byte, len(groups))
	for r := range sample.Runs(runs) {
		if i := slices.IndexFunc(groups, func(g sample.Group) bool { return g.Kind == r.Kind }); i >= 0 {
			builders[i].Add(r)
			out[i] = builders[i].Bytes()
		}
	}
	return out
}

// deliver gives each holder its groups.
func (n *Node) deliver(ctx context.Context, got refill) {
	r, byHolder := n.routing.Load(), map[string]refill{}
	for i, g := range got.Groups {
		if rt := r.routes[r.Layout.Shard(g)]; rt != nil {
			for _, edge := range rt.holders {
				part := byHolder[edge]
				byHolder[edge] = refill{got.Span, append(part.Groups, g), append(part.Runs, got.Runs[i]), got.Facts}
			}
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for edge, part := range byHolder {
		calls.Go(func() { _, _ = n.refills.store.Call(ctx, edge, part) }) // A holder that misses it lacks it at its next repair.
	}
}

func (n *Node) answerRefill(_ context.Context, got refill) (struct{}, error) {
	r := n.routing.Load()
	for i, g := range got.Groups {
		if r != nil && int(g.Kind) < len(r.Layout) {
			shard := r.Layout.Shard(g)
			n.Store.Learn(shard, n.believed(shard, &got))
		}
		n.Store.Put(g, []history.Extract{{Span: got.Span, Runs: got.Runs[i]}})
	}
	return struct{}{}, nil
}
