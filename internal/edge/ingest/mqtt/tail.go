package mqtt

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// An NBIRTH begins the numbers again, so no gap shows that the messages just before it were lost. From the last that came, a switch is
// therefore unsure, unless the connection is the node's own. If the birth has another value, a change was lost, and it is unknown.

// tail is the end of a node's last session.
type tail struct {
	// heard is when its last message came, and sent when that may have been sent. They are zero if there was none.
	heard, sent sample.Time
	// isWhole says that all before that were read, so that the devices had their last values.
	isWhole bool
	ended   sample.Time
}

// endTail is for an NBIRTH, on any edge.
func (n *edgeNode) endTail(h hand) {
	n.tail = tail{n.heard, min(n.heard, n.stamps.last+n.stamps.lag), n.born && !n.skipped && n.order.isWhole(), h.w.Arrived}
	for _, d := range n.devices {
		d.isInTail = true
		n.suspectTail(h, d)
	}
}

func (n *edgeNode) suspectTail(h hand, d *device) {
	if n.tail.heard != 0 && !n.isOwn(h) {
		d.doubt(h, field.Suspect, n.tail.sent)
	}
}

// judgeTail takes a device's birth that has been read.
func (n *edgeNode) judgeTail(h hand, name string, d *device) {
	earlier := n.earlier[name]
	if len(earlier) == 0 || !earlier[len(earlier)-1].isInTail {
		if len(earlier) == 0 && h.w.Arrived-n.tail.ended <= birthPatience { // Its last birth came to another edge.
			n.suspectTail(h, d)
		}
		return
	}
	was := earlier[len(earlier)-1]
	if was.isInTail = false; !n.tail.isWhole {
		return
	}
	was.eachSensor(h, func(part *field.Part, name []byte) {
		before, now := was.byName[string(name)], d.byName[string(name)]
		if now == nil || math.Float64bits(before.value) == math.Float64bits(now.value) {
			return
		}
		for _, t := range slices.Compact([]sample.Time{n.tail.sent, n.tail.heard}) {
			h.w.AddDoubt(h.place, part, name, field.Reading{Mode: field.Lost, Time: max(t, was.since), Born: was.since, Leg: was.leg})
		}
	})
}
