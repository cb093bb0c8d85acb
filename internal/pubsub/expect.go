package pubsub

import (
	"time"

	"github.com/windsnap/windsnap/internal/ingest"
	"github.com/windsnap/windsnap/internal/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// Expect implements ingest.Sink's method of that name.
func (n *Node) Expect(source ingest.Source, flushed sample.Time) {
	r := n.routing.Load()
	if r == nil {
		return
	}
	for _, shard := range r.shardsOf(source) {
		for _, edge := range r.routes[shard].holders {
			n.Mesh.Send(edge, kindExpect, mesh.Now, func(dst []byte) []byte { return appendWords(dst, shardKey(shard), uint64(flushed)) })
		}
	}
}

// receiveExpect takes a source that is connecting with new batches to be late, and not
// silent. One that has brought none for mostLag is no longer believed.
func (n *Node) receiveExpect(_ string, body []byte) {
	w := words(body)
	shard, flushed, now := w.shard(), w.time(), time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	switch h := n.held[shard]; {
	case h == nil:
	case flushed == h.through:
		h.rested = flushed
	case flushed > n.head(shard, h) && now.Sub(h.arrived) < mostLag:
		h.expected, h.greeted, h.quiet = flushed, now, 0
	}
}
