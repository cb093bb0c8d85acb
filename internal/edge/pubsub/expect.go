package pubsub

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// greetings is how far each shard's source has said that it has come, to an edge whose
// farm has not been settled since. The holders may not have heard, or may have changed.
type greetings map[history.Shard]sample.Time

// Expect implements ingest.Sink's method of that name.
func (n *Node) Expect(source ingest.Source, flushed sample.Time) {
	r := n.routing.Load()
	if r == nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, shard := range r.shardsOf(source) {
		n.greetings[shard] = max(n.greetings[shard], flushed)
		n.sendExpect(r, shard, flushed)
	}
}

func (n *Node) sendExpect(r *Routing, shard history.Shard, flushed sample.Time) {
	if rt := r.routes[shard]; rt != nil {
		for _, edge := range rt.holders {
			n.Mesh.Send(edge, kindExpect, mesh.Now, func(dst []byte) []byte { return appendWords(dst, shardKey(shard), uint64(flushed)) })
		}
	}
}

// repeatGreetings passes on what gateways said while the farm was unsettled.
func (n *Node) repeatGreetings(r *Routing, settled bool) {
	for shard, flushed := range n.greetings {
		n.sendExpect(r, shard, flushed)
	}
	if settled {
		clear(n.greetings)
	}
}

// receiveExpect takes a source that is connecting with new batches to be late, and not
// silent. One that has brought a working farm none for mostLag is no longer believed.
func (n *Node) receiveExpect(_ string, body []byte) {
	w := words(body)
	shard, flushed, now := w.shard(), w.time(), time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	switch h := n.held[shard]; {
	case h == nil:
	case flushed == h.through || flushed == n.head(shard, h):
		h.rested = flushed
	case flushed > n.head(shard, h) && h.stale < mostLag:
		h.expected, h.greeted, h.quiet = max(h.expected, flushed), now, 0
	}
}
