package pubsub

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// held is the state of a shard that this edge holds, or has been sent. Its samples
// are in the store.
type held struct {
	route   *route    // Nil while the routing says that others hold it.
	since   time.Time // When this edge became a holder.
	primary bool
	inlet   history.Inlet
	through sample.Time
	writer  uint64
	notes   []note
	noted   time.Time // Since when every batch has come with a note, or zero.
	waiters []waiter
	alerts  []marked
	silence
}

type note struct {
	body  []byte
	until sample.Time
	order uint64 // Of its arrival.
}

// waiter is a pull that waits for the source to reach a time.
type waiter struct {
	until   sample.Time
	reached chan struct{}
}

func (n *Node) hold(shard history.Shard) *held {
	h := n.held[shard]
	if h == nil {
		h = &held{inlet: n.Store.Inlet(shard)}
		n.held[shard] = h
	}
	return h
}

// SetRouting puts a routing in force.
func (n *Node) SetRouting(r *Routing) {
	n.past.noteSize(r.View.At, len(r.View.Edges))
	n.mu.Lock()
	old, now := n.routing.Swap(r), time.Now()
	if old == nil || !slices.Equal(old.Live, r.Live) {
		n.routedAt = now
	}
	if old != nil && len(r.Live) < len(old.Live) {
		n.hurry(failoverRush)
	}
	// An edge that was out of the farm may have missed batches, even if it never heard so.
	wasOut := old != nil && old.Member != r.Member && old.Member.Role != state.Joining
	changed := sample.At(now)
	switch {
	case r.Member.Role == state.Down && r.Member.Since != 0:
		changed = r.Member.Since
	case old == nil || old.View.Epoch != r.View.Epoch:
		changed = r.View.At
	}
	for shard, h := range n.held {
		if rt := r.routes[shard]; h.route != nil && (wasOut || rt == nil || r.Member.Role == state.Down || !slices.Contains(rt.holders, n.Self)) {
			h.route, h.primary = nil, false
			n.Store.Release(shard, changed)
		}
	}
	for shard, rt := range r.routes {
		if r.Member.Role == state.Down || !slices.Contains(rt.holders, n.Self) {
			continue
		}
		h := n.hold(shard)
		if h.route == nil {
			h.since, h.quiet, h.stale = now, 0, 0
			watched := sample.Span{From: changed, To: sample.Forever}
			if old == nil && r.founder || old != nil && old.routes[shard] == nil && old.Member == r.Member {
				watched.From = 0 // The shard is new, so nothing can have been sent before.
			} else if r.afresh && (old == nil || old.Member != r.Member) {
				// No edge took a batch while the farm was starting, so none was lost.
				watched.From = min(changed, max(sample.At(n.Started), changed-sample.Time(firstPatience)))
			}
			n.Store.Learn(shard, history.Facts{Watched: sample.Spans{watched}})
		}
		h.route, h.primary = rt, rt.holders[0] == n.Self
	}
	n.mu.Unlock()
	n.resendAll()
	chans.Signal(n.mend)
}

// receiveEntry takes one batch's parts for some shards. It stores them even if the
// routing says that others hold them: the sender's may be the newer.
func (n *Node) receiveEntry(from string, body []byte) {
	w := words(body)
	stream, count, writer, span := w.next(), w.next(), w.next(), w.span()
	before, after, newNote := reasons[w.next()], w.time(), note{until: w.time(), body: w.bytes()}
	pace, now, noted := batchPace(span, newNote.until), time.Now(), len(newNote.body) > 0

	n.mu.Lock()
	for len(w) > 0 {
		shard, runs := w.shard(), w.bytes()
		h := n.hold(shard)
		if writer < h.writer {
			count = 0
			continue
		}
		h.writer = writer
		if len(newNote.body) > 0 {
			n.lastNote++
			h.notes, newNote.body = append(h.notes, note{slices.Clone(newNote.body), newNote.until, n.lastNote}), nil
		}
		if !noted {
			h.noted = time.Time{}
		} else if h.noted.IsZero() {
			h.noted = now
		}
		if before != "" && after != 0 { // The source has shown both sides of its gap.
			n.Store.Learn(shard, history.Facts{Watched: sample.Spans{}.Add(sample.Span{From: after, To: span.From})})
		}
		if h.inlet.Append(span, before, runs); span.To <= h.through {
			h.repeat(now, span.To)
			h.quiet = 0 // A source that is sending again is not silent.
			continue
		}
		was := h.through
		h.through = span.To
		h.arrive(now)
		h.notes = slices.DeleteFunc(h.notes, func(x note) bool { return x.until < span.To })
		h.waiters = slices.DeleteFunc(h.waiters, func(x waiter) bool {
			if x.until <= span.To {
				close(x.reached)
			}
			return x.until <= span.To
		})
		if h.primary && !n.faulty(stallChannels, shard) {
			n.push(h, Push{Shard: shard, Span: span, Through: span.To, Runs: runs})
			n.markPassed(shard, h, sample.Span{From: was, To: span.To})
		}
	}
	n.mu.Unlock()
	n.Mesh.Send(from, kindAck, pace, func(dst []byte) []byte { return appendWords(dst, stream, count) })
}

func (n *Node) push(h *held, p Push) {
	for _, sub := range h.route.subs {
		n.Mesh.Send(sub.edge, kindPush, mesh.Now, func(dst []byte) []byte { return p.append(dst, sub.kinds) })
	}
}

func (n *Node) answerOpen(_ context.Context, request openRequest) (openReply, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var reply openReply
	for i, shard := range request.Shards {
		h := n.hold(shard)
		reply.Unsure = append(reply.Unsure, n.unsure(shard, h))
		h.writer = max(h.writer, request.Writer)
		var notes [][]byte
		for _, x := range h.notes {
			if !request.Brief && i == 0 {
				notes = append(notes, x.body)
			}
		}
		reply.Through, reply.Notes, reply.Writer = append(reply.Through, h.through), append(reply.Notes, notes), max(reply.Writer, h.writer)
	}
	if request.Spare {
		reply.Spare, reply.SpareThrough = n.spareNotes(request.Shards)
	}
	return reply, nil
}

// unsure returns how far a source may have come in batches and notes that this edge lacks, or zero
// if it has the latest. What it kept from an earlier time as a holder may be long out of date.
func (n *Node) unsure(shard history.Shard, h *held) (until sample.Time) {
	if h.route != nil && h.arrived.After(h.since) {
		return 0
	}
	facts := n.Store.Facts(shard)
	if holes := facts.Watched.Holes(sample.Span{From: h.through, To: sample.Now()}); len(holes) > 0 {
		until = holes[len(holes)-1].To
	}
	if facts.Heard > h.through {
		until = max(until, facts.Heard+sample.Time(endedAfter)) // Notes run ahead of batches.
	}
	return until
}

// Noted implements ingest.Sink's method of that name.
func (n *Node) Noted() map[int]sample.Span {
	n.mu.Lock()
	defer n.mu.Unlock()
	out := map[int]sample.Span{}
	for shard, h := range n.held {
		for _, x := range h.notes {
			if span := (sample.Span{From: h.through, To: x.until}); h.route != nil && span.Len() > out[shard.Turbine].Len() {
				out[shard.Turbine] = span
			}
		}
	}
	return out
}

// Sensors counts the sensors of the shards that this edge is primary of, and those of
// them whose source is sending.
func (n *Node) Sensors() (seen, due int) {
	r := n.routing.Load()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.held {
		if !h.primary {
			continue
		}
		for _, kind := range h.route.kinds {
			if int(kind) >= len(r.Catalog.Kinds) {
				continue
			}
			due += r.Catalog.Kinds[kind].Count
			if time.Since(h.arrived) < h.patience() {
				seen += r.Catalog.Kinds[kind].Count
			}
		}
	}
	return seen, due
}
