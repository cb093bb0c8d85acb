package mqtt

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// What a gap in a node's numbers has lost may have been a birth, so its aliases then wait for the next.
// One that sends none may have the same aliases or others. Nothing will ever tell, and alerting must go on.
// So its data is read by the last birth, and says that this is a guess. The wait only spares it that mark.

const (
	birthPatience = 5 * sample.Second
	// mostOvertaken is how far a message may be out of order.
	mostOvertaken = 16
	// missedForGood is the number of no message.
	missedForGood = math.MinInt64
)

// follow checks a message's number. If no birth can be had by asking, aliases wait only after a gap that has the number of an NBIRTH.
func (n *edgeNode) follow(w *field.Write, place int, seq uint8, canAsk func() bool) {
	lost, skipsZero := seq != n.seq+1, seq != 0 && seq < n.seq && n.seq-seq >= min(seq, mostOvertaken)
	n.seq = seq
	n.count(seq, skipsZero)
	n.needed = n.needed || lost || !n.born
	if lost {
		n.lose(w, place)
	}
	if lost && (skipsZero || !n.isDeaf && canAsk()) {
		n.suspendAliases(w.Arrived)
	}
}

// count notes the messages that each device has missed since its birth. One that has only been overtaken was no birth.
func (n *edgeNode) count(seq uint8, skipsZero bool) {
	ahead := int64(int8(seq - uint8(n.newest)))
	if ahead == 1 {
		n.newest++
		return
	}
	isFar := max(ahead, -ahead) > mostOvertaken || skipsZero && ahead <= 0
	for _, d := range n.devices {
		mayHaveRestarted := ahead <= 0 && n.newest < mostOvertaken && !slices.Contains(d.missed, n.newest+ahead)
		if isFar || mayHaveRestarted || len(d.missed) > mostOvertaken {
			d.missed = []int64{missedForGood}
			continue
		}
		d.missed = slices.DeleteFunc(d.missed, func(number int64) bool { return number == n.newest+ahead })
		for number := n.newest + 1; number < n.newest+ahead; number++ {
			d.missed = append(d.missed, number)
		}
	}
	if isFar || ahead > 0 {
		n.newest += ahead
	}
}

// suspendAliases also has the node asked sooner, since alerts wait for its answer.
func (n *edgeNode) suspendAliases(now sample.Time) {
	for _, d := range n.devices {
		if d.born && !d.isSuspended && len(d.byAlias) > 0 {
			d.isSuspended, n.isUrgent, n.suspended = true, true, now
		}
	}
}

func (n *edgeNode) isOverdue(now sample.Time) bool {
	return n.suspended != 0 && now-n.suspended >= birthPatience
}

// hasOverdue reports whether resumeAliases has work.
func (sp *sparkplug) hasOverdue(now sample.Time) bool {
	for _, node := range sp.nodes {
		if node.isOverdue(now) {
			return true
		}
	}
	return false
}

// resumeAliases goes back to the last births of the devices that have sent no other in time.
func (sp *sparkplug) resumeAliases(w *field.Write) {
	for key, node := range sp.nodes {
		if !node.isOverdue(w.Arrived) {
			continue
		}
		node.suspended = 0
		for name, d := range node.devices {
			if d.isSuspended {
				d.isSuspended, node.isDeaf = false, true
				node.release(w, topic{group: key[0], node: key[1], device: name}, d)
			}
		}
	}
}
