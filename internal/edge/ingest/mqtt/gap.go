package mqtt

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A missing message may have held any change, or a birth with other aliases. So report-on-change values are unknown from the one
// before it, and data by alias is parked. If it has only been overtaken, both are undone when it comes, however late.
// No timer decides anything: waiting only spares a node that is often out of order those doubts, and a new birth.

const (
	// reorderPatience is that wait.
	reorderPatience = 2 * sample.Second
	// Beyond these limits, a node's gaps are no longer waited for. Its data stays parked until its next birth.
	mostGaps = 1 << 14
	// These are bytes. See mostHeldInAll.
	leastHeld, mostHeld = 1 << 20, 32 << 20
)

// gap is the numbers that one message has left out.
type gap struct {
	first, last int64
	got         [4]uint64 // A bit for each seq that has come since.
	left        int
	before      sample.Time // The timestamp of the message before it.
	next        slip
	opened      sample.Time
	// heard, sent and history are the node's, of the message before it.
	heard, sent, history sample.Time
	// followsRead says that a sample has been read since the gap before, whose doubts therefore don't do for it.
	followsRead, isDoubted bool
	marks                  []field.Missed
}

func (g *gap) numberOf(seq uint8) int64 { return g.first + int64(seq-uint8(g.first)) }

func (g *gap) lacks(number int64) bool {
	return number <= g.last && g.got[uint8(number)/64]&(1<<(uint8(number)%64)) == 0
}

// patience is how long a gap is left undoubted.
func (n *edgeNode) patience() sample.Time {
	if n.isDisorderly {
		return reorderPatience
	}
	return 0
}

// openGap takes the one that the order has just been given.
func (n *edgeNode) openGap(h hand) {
	g := n.order.gaps[len(n.order.gaps)-1]
	g.opened, g.heard, g.sent, g.history, g.followsRead = h.w.Arrived, n.heard, n.sent, n.history, n.order.hasRead
	n.order.hasRead, n.handover, n.outlasted = false, nil, nil
	if n.patience() == 0 {
		n.doubtGaps(h, 0)
	}
}

// closeGap takes a number that has just come.
func (n *edgeNode) closeGap(h hand, number int64) {
	i, _ := slices.BinarySearchFunc(n.order.gaps, number, func(g *gap, number int64) int { return cmp.Compare(g.last, number) })
	if n.order.gaps[i].left == 0 {
		n.dropGap(h, i)
	}
}

// dropGap takes back a gap's doubts.
func (n *edgeNode) dropGap(h hand, i int) {
	o := &n.order
	h.w.Find(o.gaps[i].marks)
	n.marks -= len(o.gaps[i].marks)
	if i+1 < len(o.gaps) {
		o.gaps[i+1].followsRead = true
	} else {
		o.hasRead = true
	}
	o.gaps = slices.Delete(o.gaps, i, i+1)
}

// dropGapsAfter drops those that messages made which were sent after a birth, and came before it. With no birth, it drops all.
// It returns the last number before those.
func (n *edgeNode) dropGapsAfter(h hand, birth *slip) (last int64) {
	last = n.order.newest
	for i, g := range slices.Backward(n.order.gaps) {
		if birth == nil || g.next.isAfter(birth) {
			last = g.first - 1
			n.dropGap(h, i)
		}
	}
	return last
}

// isDue reports whether doubtGaps has work on one.
func (n *edgeNode) isDue(i int, now, patience sample.Time) bool {
	g := n.order.gaps[i]
	return !g.isDoubted && (i == 0 || g.followsRead) && (patience == 0 || now-g.opened >= patience)
}

// doubtGaps logs the doubts of those that have been open for some time.
func (n *edgeNode) doubtGaps(h hand, patience sample.Time) {
	isFull := n.countHeld() || len(n.order.gaps) > mostGaps
	if len(n.order.gaps) == 0 {
		return
	}
	if isFull {
		patience = 0
	}
	for i, g := range n.order.gaps {
		if !n.isDue(i, h.w.Arrived, patience) {
			continue
		}
		g.isDoubted = true
		for _, d := range n.devices {
			switch {
			case d.from >= g.last:
			case d.goesOn:
				n.mark(h, g, d, cmp.Or(g.sent, g.before), g.history)
			default:
				n.mark(h, g, d, g.sent, g.history)
			}
		}
	}
	if isFull {
		n.giveUp(n.order.gaps[len(n.order.gaps)-1].last)
	}
}

// mark says that a device may have changed in a gap: live, after some time, or else next in its history.
func (n *edgeNode) mark(h hand, g *gap, d *device, sent, history sample.Time) {
	had := len(g.marks)
	d.eachSensor(h, func(part *field.Part, name []byte) {
		g.marks = h.w.Miss(g.marks, part, name, field.Reading{Mode: field.Lost, Time: max(g.heard, d.since), Born: d.since, Leg: d.leg})
		for _, t := range slices.Compact([]sample.Time{sent, history}) {
			if t != 0 { // It names no leg: a twin's other may end before it has come that far.
				g.marks = h.w.Miss(g.marks, part, name, field.Reading{Mode: field.LostAfter, Time: t})
			}
		}
	})
	n.marks += len(g.marks) - had
}

// doubtAfter takes a message that has been read late. Its values hold only until the next gap.
func (n *edgeNode) doubtAfter(h hand, d *device, number int64, got *outcome) {
	g, _ := n.order.gapAfter(number)
	if g == nil {
		return
	}
	if g.followsRead, g.sent, g.history = true, max(g.sent, got.sent), max(g.history, got.history); g.isDoubted {
		n.mark(h, g, d, got.sent, got.history)
	}
}

// giveUp stops waiting for any message up to a number. The gaps have been doubted.
func (n *edgeNode) giveUp(number int64) {
	o := n.order
	o.gaps, o.lost, n.needed = nil, number, true
	n.restart(o)
}

// restart takes an order with no gaps.
func (n *edgeNode) restart(o order) {
	n.order, n.held, n.heldBytes, n.marks = o, nil, 0, 0
	n.countHeld()
}

// lose notes that a message is lost for good. Only a new birth says what holds now.
func (n *edgeNode) lose(h hand) {
	n.skipped, n.needed, n.resumed, n.handover, n.outlasted = n.born, true, nil, nil, nil
	for _, d := range n.devices {
		d.doubt(h, field.Lost, max(n.heard, n.arrived))
		for _, t := range slices.Compact([]sample.Time{n.sent, n.history}) {
			if t != 0 {
				d.doubt(h, field.LostAfter, t)
			}
		}
	}
}

// loseUnread takes a message of which only the topic is known. If that is data's, its number hides no birth.
func (n *edgeNode) loseUnread(h hand, typ string) {
	switch n.lose(h); {
	case typ == nodeBirth || typ == deviceBirth:
		n.doubtGaps(h, 0)
		n.giveUp(n.order.newest + 1)
	case typ != nodeDeath && !n.isDisorderly:
		n.order.unread = min(n.order.unread+1, mostTied)
	}
}

func byNumber(m *incoming, number int64) int { return cmp.Compare(m.number, number) }

// hold keeps a message until those before it have come.
func (n *edgeNode) hold(m *incoming) {
	at, isHeld := slices.BinarySearchFunc(n.held, m.number, byNumber)
	if n.bornAt(m.Device) < n.order.lost {
		return
	}
	for isHeld && at < len(n.held) && n.held[at].number == m.number { // A resend is parked apart, and is read apart.
		at++
	}
	own := *m
	own.data, own.payload, own.isLate = bytes.Clone(m.data), nil, true
	n.held = slices.Insert(n.held, at, &own)
	n.heldBytes += own.size()
}

func (m *incoming) size() int { return len(m.data) + answerBytes }

// release delivers the messages that have waited for nothing but a number.
func (n *edgeNode) release(h hand, number int64) {
	from, _ := slices.BinarySearchFunc(n.held, number+1, byNumber)
	to, _ := slices.BinarySearchFunc(n.held, n.order.missingAfter(number), byNumber)
	next := slices.Clone(n.held[from:to])
	n.held = slices.Delete(n.held, from, to)
	h.place = noPacket
	for _, m := range next {
		if !n.isWholeUpTo(m) {
			n.held = slices.Insert(n.held, from, m)
			from++
			continue
		}
		n.heldBytes -= m.size()
		n.deliver(h, m)
	}
}
