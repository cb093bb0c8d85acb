package pubsub

import (
	"cmp"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/history"
	"github.com/windsnap/windsnap/internal/sample"
)

// An acknowledgement waits for the holders of all of a source's shards. So when those of the first are
// gone, any other that gets notes with its batches has every note that was acknowledged.

// spareAfter is how long a holder must have got notes, to have all that are still of use.
const spareAfter = 3 * time.Second

// spareNotes returns this edge's notes of a source, oldest first, and how far the batches go that came
// with them. It returns none unless they have been coming with every batch of a shard that it holds.
func (n *Node) spareNotes(shards []history.Shard) (bodies [][]byte, through sample.Time) {
	var notes []note
	for _, shard := range shards {
		h := n.hold(shard)
		notes = append(notes, h.notes...)
		if h.route != nil && !h.noted.IsZero() && min(h.arrived.Sub(h.noted), h.arrived.Sub(h.since)) >= spareAfter {
			through = max(through, h.through)
		}
	}
	if through == 0 {
		return nil, 0
	}
	slices.SortFunc(notes, func(a, b note) int { return cmp.Compare(a.order, b.order) })
	for _, x := range notes {
		bodies = append(bodies, x.body)
	}
	return bodies, through
}

// bestSpare returns the reply whose spare notes reach furthest, or none if later batches may have gone elsewhere.
func (s *session) bestSpare(replies map[string]openReply) (best openReply) {
	var furthest sample.Time
	for _, reply := range replies {
		furthest = max(furthest, slices.Max(reply.Through))
		if cmp.Or(cmp.Compare(reply.SpareThrough, best.SpareThrough), cmp.Compare(len(reply.Spare), len(best.Spare))) > 0 {
			best = reply
		}
	}
	// Two edges that have not answered may have stood in while this one was away.
	unheard := len(s.routing.View.Edges)-len(replies) >= copies
	if best.SpareThrough < furthest || unheard && sample.At(s.node.Mesh.Alone()) > best.SpareThrough {
		return openReply{}
	}
	return best
}
