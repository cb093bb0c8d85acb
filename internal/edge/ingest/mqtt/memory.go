package mqtt

import (
	"context"

	"github.com/windsnap/windsnap/internal/sample"
)

// All that waits in memory is in the logs too, so an edge bounds it for all its nodes together, and loses nothing by that.
// A node that holds too much behind a gap waits for its next birth instead. What a book has no room for is tallied on its shelf.

const (
	// These are the bytes that are counted for one of each.
	gapBytes, markBytes, entryBytes = 256, 160, 256
	// leastEntries is what any book has room for, so that each node's backlog is read whatever the others have.
	leastEntries = 256
	// longestRead is how much of a long backlog's marks is read from the logs at a time.
	longestRead = 5 * sample.Minute
)

// mostHeldInAll bounds the bytes of gaps, and of the messages behind them. The second half is for nodes that have under leastHeld.
// mostInBooks bounds those of the books.
var mostHeldInAll, mostInBooks int64 = 256 << 20, 128 << 20

// countHeld brings the edge's sum up to date, and reports whether the node has too much.
func (n *edgeNode) countHeld() (isFull bool) {
	own := int64(n.heldBytes + len(n.order.gaps)*gapBytes + n.marks*markBytes)
	if own == 0 && n.counted == 0 {
		return false
	}
	inAll := n.all.held.Add(own - n.counted)
	n.counted = own
	return own > mostHeld || own > leastHeld && inAll > mostHeldInAll/2 || inAll > mostHeldInAll
}

// count brings the edge's sum up to date, and returns it.
func (b *book) count() int64 {
	was := b.counted
	if b.counted = int64(len(b.entries)) * entryBytes; !b.hasBacklog {
		b.counted += int64(len(b.early)) * entryBytes
	}
	return b.inAll.Add(b.counted - was)
}

// room returns how many entries it may have.
func (b *book) room() int {
	return min(mostEntries, max(leastEntries, len(b.entries)+int((mostInBooks-b.count())/entryBytes)))
}

// isCrowded reports whether the books have used half of their room.
func (b *book) isCrowded() bool { return b.count() > mostInBooks/2 }

// takeBacklog waits until no other clerk has a long backlog in hand, which takes more than its book. Call leaveBacklog after the look.
func (n *edgeNode) takeBacklog(ctx context.Context) {
	select {
	case n.all.backlog <- struct{}{}:
		n.mu.Lock()
		defer n.mu.Unlock()
		n.book.hasBacklog = true
	case <-ctx.Done():
	}
}

func (n *edgeNode) leaveBacklog() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.book.hasBacklog {
		n.book.hasBacklog, n.book.early = false, nil // A mark is logged after its slip, so any read of that has it again.
		<-n.all.backlog
	}
}
