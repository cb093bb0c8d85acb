package mqtt

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// A bridge that moves to another edge may lose nothing. If a node's numbers go on from the last connection's until
// the birth that the edge asks for, in the same session, its report-on-change values are known throughout.

// resumption is data that has come before a node's first birth on a connection, with none lost or refused.
type resumption struct {
	first  uint8
	resent bool
}

func (t topic) nodeName() string { return t.group + "/" + t.node }

// number is what is logged of a message.
func (n *edgeNode) number() uint32 { return uint32(n.bdSeq)<<8 | uint32(n.seq) }

// handOver is for a node that has just been born. It returns nil unless its data has followed on from its last connection's.
func (n *edgeNode) handOver(w *field.Write, t topic) *field.Handover {
	from := n.resumed
	if n.resumed = nil; from == nil {
		return nil
	}
	h := w.Handover(t.nodeName())
	if h == nil || h.Number>>8 != n.number()>>8 {
		return nil
	}
	if again := int8(uint8(h.Number) + 1 - from.first); again == 0 || again > 0 && from.resent {
		return h
	}
	return nil
}

// carryOn takes a device that has just been born, and whether all its data from before has been read.
func (n *edgeNode) carryOn(w *field.Write, t topic, d *device, part *field.Part, isWhole bool) {
	for _, name := range slices.Sorted(maps.Keys(d.byName)) {
		if n.handover != nil && isWhole {
			w.CarryOn(n.handover, part, []byte(name))
		}
		if n.numbers == nil {
			n.numbers = w.NumbersBeside(part, []byte(name), t.nodeName())
		}
	}
}
