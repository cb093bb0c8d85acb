package mqtt

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A bridge that moves to another edge may lose nothing. If a node's numbers go on from the last connection's until
// the birth that the edge asks for, in the same session, its report-on-change values are known throughout.
// The same goes for any node whose connection has outlasted its edge's absence from the farm.

// resumption is the messages that have come before a node's first birth on a connection, with none lost.
type resumption struct {
	first  uint8
	hash   uint32
	resent bool
}

// mostBroken bounds the devices that noteBreak remembers for a node.
const mostBroken = 1024

func (t topic) nodeName() string { return t.group + "/" + t.node }

// A message's number has its seq, above that its bdSeq, and above those a hash of its payload.
const (
	seqBits    = 1<<32 - 1
	numberBits = 1<<53 - 1
)

// number is what is logged of a message.
func (n *edgeNode) number(seq uint8, hash uint32) uint64 {
	return (uint64(hash)<<32 | n.bdSeq<<8&seqBits | uint64(seq)) & numberBits
}

// handOver is for a node that has just been born. It returns nil unless its data has followed on from its last connection's.
// That may have been read further, by an edge that was frozen or cut off, but the bridge has then sent the rest again.
func (n *edgeNode) handOver(w *field.Write, t topic) *field.Handover {
	from := n.resumed
	if n.resumed = nil; from == nil {
		n.broken = nil
		return nil
	}
	return w.Handover(t.nodeName(), func(numbers []uint64) (place int, isSure bool) {
		place = len(numbers) - 1
		for i, number := range numbers {
			if from.resent && number == n.number(from.first, from.hash) {
				place = i - 1
			}
		}
		if place >= 0 && numbers[place]&seqBits != n.number(from.first-1, 0) {
			return -1, true
		}
		return place, place >= 0
	})
}

// noteBreak takes a device that has died or begun again, or has sent what may be any of its sensors.
// The refusal of a known sensor's change is no such thing, since that is logged.
func (n *edgeNode) noteBreak(device string) {
	switch {
	case n.resumed == nil && n.handover == nil && n.outlasted == nil, len(device) > maxName:
	case len(n.broken) >= mostBroken:
		n.resumed, n.handover, n.outlasted = nil, nil, nil
	case n.broken == nil:
		n.broken = map[string]bool{device: true}
	default:
		n.broken[device] = true
	}
}

// outlast is for a birth that is about to replace others. It notes the devices that the farm may have doubted needlessly.
// A bridge's full queue drops messages, which only a later one shows.
func (n *edgeNode) outlast(w *field.Write, t topic, bdSeq uint64, came sample.Time, isBridged bool) {
	dropped := n.dropped
	if w.Arrived-w.Came > sample.Second { // It is read on waking, so any doubt is from before the stall.
		dropped = min(cmp.Or(dropped, w.Came), w.Came)
	}
	if t.device == "" {
		n.dropped, n.outlasted = 0, nil
	}
	if dropped == 0 || !n.born || n.skipped || bdSeq != n.bdSeq {
		return
	}
	stood := w.Arrived - 1
	if isBridged {
		stood = n.heard
	} else {
		const doubtsPrecede = 5 * sample.Second // The logs may not show them yet.
		came = min(came, dropped-doubtsPrecede)
	}
	for name, d := range n.devices {
		if !d.born || t.device != "" && t.device != name {
			continue
		}
		if n.outlasted == nil {
			n.outlasted = map[string]*field.Handover{}
		}
		n.outlasted[name], n.reborn = w.Outlasted(d.since, stood, came), w.Arrived
	}
}

// carryOn takes a device that has just been born, and whether all its data from before has been read.
func (n *edgeNode) carryOn(w *field.Write, t topic, d *device, part *field.Part, isWhole, isRelayed bool) {
	h := n.outlasted[t.device]
	if delete(n.outlasted, t.device); w.Arrived-n.reborn > birthPatience { // The device was away at its node's birth.
		h = nil
	}
	if isRelayed {
		h = cmp.Or(h, n.handover)
	} else if h == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(d.byName)) {
		if h != nil && isWhole && !n.broken[t.device] {
			w.CarryOn(h, part, []byte(name))
		}
		if n.numbers == nil && isRelayed && n.born {
			n.numbers = w.NumbersBeside(part, []byte(name), t.nodeName())
		}
	}
}
