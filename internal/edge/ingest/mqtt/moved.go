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
	first     uint8
	hash      uint32
	resent    bool // The first may have come before: it says so, or its timestamp tells it from any other.
	connected sample.Time
	stamp     sample.Time // That of the first, or zero.
}

// birthPatience is how long after its node a device may be born, and not have been away.
const birthPatience = 5 * sample.Second

// mostBroken bounds the devices that noteBreak remembers for a node.
const mostBroken = 1024

// moves is what a node needs for that.
type moves struct {
	// These are for one behind a bridge, and may be nil.
	resumed  *resumption
	handover *field.Handover
	numbers  *field.Numbers
	// session has the sessionBits of its last connection's numbers, until it has a birth.
	session uint64
	goingOn goingOn
	// lately has the last numbers from before the connection that was made at readFor.
	lately  []uint64
	readFor sample.Time
	// broken has the devices whose next birth can't vouch for the time since their last.
	broken map[string]bool
	// dropped, unless zero, is when this edge first saw that the farm had dropped it since its birth. outlasted has, by device, what follows from that when it is reborn.
	dropped   sample.Time
	outlasted map[string]*field.Handover
	reborn    sample.Time
	// later has the devices that can vouch for that time once their parked data has been read.
	later []carry
}

type carry struct {
	name     string
	device   *device
	born     sample.Time
	handover *field.Handover
}

// A message's number has its seq, above that its bdSeq, and above those a hash of its payload.
const (
	seqBits     = 1<<32 - 1
	sessionBits = seqBits &^ 0xFF
	numberBits  = 1<<53 - 1
)

// number is what is logged of a message.
func (n *edgeNode) number(seq uint8, hash uint32) uint64 {
	session := n.session
	if n.born {
		session = n.bdSeq << 8 & sessionBits
	}
	return numberIn(session, seq, hash)
}

func numberIn(session uint64, seq uint8, hash uint32) uint64 {
	return (uint64(hash)<<32 | session | uint64(seq)) & numberBits
}

func (n *edgeNode) logNumber(h hand, m *incoming) {
	if n.numbers != nil && h.isRelayed {
		h.w.AddNumber(n.numbers, n.number(m.Seq, m.Hash))
	}
}

// handOver is for a node that has just been born. It returns nil unless its data has followed on from its last connection's.
func (n *edgeNode) handOver(w *field.Write) *field.Handover {
	from := n.resumed
	if n.resumed = nil; from == nil {
		n.broken = nil
		return nil
	}
	handover, _ := n.follows(w, from, n.number(0, 0), 0)
	return handover
}

// follows returns nil unless some messages go on from the last connection's, but for some bits of their numbers. It needs no lock.
// That may have been read further, by an edge that was frozen or cut off, but the bridge has then sent the rest again.
func (n *edgeNode) follows(w *field.Write, from *resumption, session, unknownBits uint64) (handover *field.Handover, lastSession uint64) {
	handover = n.search(w, from.connected, func(numbers []uint64) (place int, isSure bool) {
		place = len(numbers) - 1
		for i, number := range numbers {
			if from.resent && (number^numberIn(session, from.first, from.hash))&^unknownBits == 0 {
				place = i - 1
			}
		}
		if place < 0 || (numbers[place]^numberIn(session, from.first-1, 0))&seqBits&^unknownBits != 0 {
			return -1, place >= 0
		}
		lastSession = numbers[place] & sessionBits
		return place, true
	})
	if handover != nil && w.LeavesAHole(handover, from.stamp, from.connected) {
		return nil, 0
	}
	return handover, lastSession
}

// search is field's Handover. A twin's client that has logged no numbers goes by those from before it was one.
func (n *edgeNode) search(w *field.Write, connected sample.Time, find func([]uint64) (place int, isSure bool)) *field.Handover {
	var isFound bool
	own := w.Handover(n.own(), n.leg(w), connected, func(numbers []uint64) (int, bool) {
		isFound = isFound || len(numbers) > 0
		return find(numbers)
	})
	if isFound || n.Client == "" {
		return own
	}
	return w.Handover(n.name(), 0, connected, find)
}

// resentFrom returns nil unless a birth has come before, on the bridge's last connection. All that followed it there comes again too.
func (n *edgeNode) resentFrom(h hand, m *incoming) *field.Handover {
	if !h.isRelayed || !h.isResent && !m.IsStamped {
		return nil
	}
	isIts := func(number uint64) bool { return (number^n.number(m.Seq, m.Hash))&^sessionBits == 0 }
	if n.readFor != h.connected {
		n.readFor, n.lately = h.connected, nil
		n.search(h.w, h.connected, func(numbers []uint64) (int, bool) {
			n.lately = numbers
			return -1, len(numbers) > 0
		})
	}
	if !slices.ContainsFunc(n.lately, isIts) {
		return nil
	}
	return n.search(h.w, h.connected, func(numbers []uint64) (place int, isSure bool) {
		for place = len(numbers) - 1; place >= 0 && !isIts(numbers[place]); place-- {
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
func (n *edgeNode) outlast(h hand, m *incoming) {
	w, came, dropped := h.w, h.came, n.dropped
	if w.Arrived-w.Came > sample.Second { // It is read on waking, so any doubt is from before the stall.
		dropped = min(cmp.Or(dropped, w.Came), w.Came)
	}
	if m.Device == "" {
		n.dropped, n.outlasted = 0, nil
	}
	if dropped == 0 || !n.born || n.skipped || !n.order.isWhole() || m.Type == nodeBirth && m.BdSeq != n.bdSeq {
		return
	}
	stood := w.Arrived - 1
	if h.isBridged {
		stood = n.heard
	} else {
		const doubtsPrecede = 5 * sample.Second // The logs may not show them yet.
		came = min(came, dropped-doubtsPrecede)
	}
	for name, d := range n.devices {
		if !d.born || m.Device != "" && m.Device != name {
			continue
		}
		if n.outlasted == nil {
			n.outlasted = map[string]*field.Handover{}
		}
		n.outlasted[name], n.reborn = w.Outlasted(d.since, stood, came), w.Arrived
	}
}

// carryOn takes a device that has just been born.
func (n *edgeNode) carryOn(h hand, m *incoming, d *device) {
	c := carry{m.Device, d, m.Came, n.outlasted[m.Device]}
	if delete(n.outlasted, m.Device); h.w.Arrived-n.reborn > birthPatience { // The device was away at its node's birth.
		c.handover = nil
	}
	if h.isRelayed {
		c.handover = cmp.Or(c.handover, n.handover)
	}
	if c.handover != nil && !n.broken[m.Device] && !n.tryCarry(h, c) {
		n.later = append(n.later, c)
	}
	if from := n.resentFrom(h, m); from != nil {
		d.carry(h, from)
	}
	if n.numbers == nil && h.isRelayed && (n.born || n.goingOn.from != nil) {
		n.findNumbers(h, d)
	}
}

// findNumbers has them logged beside a device's first report-on-change sensor, if it has any.
func (n *edgeNode) findNumbers(h hand, d *device) {
	part := h.w.KnownTurbine(d.turbine)
	for _, name := range slices.Sorted(maps.Keys(d.byName)) {
		if n.numbers = h.w.NumbersBeside(part, []byte(name), n.own()); n.numbers != nil {
			return
		}
	}
}

// tryCarry reports false if some of the device's data from before its birth has yet to be read.
func (n *edgeNode) tryCarry(h hand, c carry) bool {
	isRead, isRefused := n.parkedOf(c.name, c.born)
	if isRead && !isRefused {
		c.device.carry(h, c.handover)
	}
	return isRead
}

func (d *device) carry(h hand, from *field.Handover) {
	d.eachSensor(h, func(part *field.Part, name []byte) { h.w.CarryOn(from, part, name, d.leg) })
}

// parkedOf reports whether all of a device's data that came before some time has been read, and whether any was refused.
func (n *edgeNode) parkedOf(name string, before sample.Time) (isRead, isRefused bool) {
	if n.book.shelf.has(name) {
		return false, false
	}
	for _, e := range n.book.entries {
		if e.Waits && e.Device == name && e.Came < before {
			if !e.isRead {
				return false, false
			}
			isRefused = isRefused || e.isRefused
		}
	}
	return true, isRefused
}

func (n *edgeNode) carryOnLater(h hand) {
	n.later = slices.DeleteFunc(n.later, func(c carry) bool { return n.tryCarry(h, c) })
}
