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

// resumption is data that has come before a node's first birth on a connection, with none lost or refused.
type resumption struct {
	first  uint8
	hash   uint32
	resent bool
}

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

// outlast is for a node that is about to be born again. It notes the devices that the farm may have doubted needlessly.
// A bridge's full queue drops messages, which only a later one shows.
func (n *edgeNode) outlast(w *field.Write, bdSeq uint64, came sample.Time, isBridged bool) {
	isWhole := n.wasDropped && n.born && !n.skipped && bdSeq == n.bdSeq
	if n.wasDropped, n.outlasted = false, nil; !isWhole {
		return
	}
	stood := w.Arrived - 1
	if isBridged {
		stood = n.heard
	}
	n.outlasted, n.reborn = map[string]*field.Handover{}, w.Arrived
	for name, d := range n.devices {
		if d.born {
			n.outlasted[name] = w.Outlasted(d.since, stood, came)
		}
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
		if h != nil && isWhole {
			w.CarryOn(h, part, []byte(name))
		}
		if n.numbers == nil && isRelayed {
			n.numbers = w.NumbersBeside(part, []byte(name), t.nodeName())
		}
	}
}
