package mqtt

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// birthsApart keeps a birth after the one that it replaces. A Doubt names its birth to within a millisecond.
const birthsApart = 2 * sample.Millisecond

// edgeNode is what an edge knows of a node. The edge that has taken its last NBIRTH follows it. Any other parks what it gets, for that one.
type edgeNode struct {
	nodeID
	all   *nodes
	key   uint64
	users int // Under the lock of all.
	bell  bell

	mu          slowLock
	links       []*link
	devices     map[string]*device // "" is the node itself.
	version     int                // Of the catalogue by which those have their turbines.
	standing    sample.Time        // This edge's, when it was last looked at.
	born        bool
	birth       slip
	bdSeq       uint64      // Of its birth.
	definitions definitions // Of its last NBIRTH here.
	isDead      bool
	// isElsewhere says that another edge follows it. isDisorderly says that its messages have come out of order, or on several connections.
	isElsewhere, isDisorderly bool
	yielded                   sample.Time // When it was last left to another edge.
	// stood is when a connection that counts was last heard, or zero if none does.
	stood sample.Time
	// came and arrived are the latest of any message.
	came, arrived sample.Time
	order         order
	// held has the messages that wait for a missing one, by number. They are parked too.
	held      []*incoming
	heldBytes int
	counted   int64 // Its share in the edge's held bytes.
	marks     int   // Of its gaps.
	needed    bool  // A new birth is.
	asked     sample.Time
	// doubted is when an NBIRTH was set aside as an older one than the last, or zero. Its clock may only have gone back.
	doubted sample.Time
	// heard is when its newest message arrived. sent is the newest source time in that, and history the newest historical one, or zero.
	heard, sent, history sample.Time
	// skipped says that a message could not be read since its birth, so that its history is not whole.
	skipped bool
	stamps  stamps
	// lastBirths has the earliest that each device's next birth may count from. Connections may be read out of turn.
	lastBirths map[string]sample.Time
	// earlier has each device's last few births that have ended, and earlierMetrics counts their metrics.
	earlier        map[string][]*device
	earlierMetrics int
	hasMisread     map[string]bool // By device, until doubtMisread.
	duties         duties
	tail           tail
	moves
	book book
}

// slowLock is a mutex that may be held over a look in the logs, as it is at a birth. A wait for a sync.Mutex would stop virtual time.
type slowLock chan struct{}

func (l slowLock) Lock()   { l <- struct{}{} }
func (l slowLock) Unlock() { <-l }

func newEdgeNode(all *nodes, key uint64, id nodeID) *edgeNode {
	return &edgeNode{
		nodeID: id, all: all, mu: make(slowLock, 1), key: key, devices: map[string]*device{}, hasMisread: map[string]bool{}, bdSeq: noBdSeq, standing: all.inputs.Sink.Standing(),
		bell: bell{rung: make(chan struct{}, 1)}, book: book{entries: map[uint64]*entry{}, last: newRecollection(), inAll: &all.inBooks},
	}
}

// incoming is a message on its way through a node.
type incoming struct {
	slip
	message
	payload []byte
	number  int64 // Its seq, counted on past 255.
	// isParked says that the logs have its slip, or will with the write in hand. What needs no birth has then been read.
	isParked bool
	isLate   bool // A later one was taken first.
}

// take is for a message that has just come on a connection.
func (n *edgeNode) take(h hand, l *link, m *incoming) {
	if m.isBirth() && n.devices[m.Device] != nil {
		h.came = min(h.came+birthsApart, h.w.Arrived)
	}
	m.Came = max(h.came, n.came+1)
	if !l.counts && l.heard == 0 && n.stood != 0 && l.connected >= n.stood {
		n.asked = 0 // The last request may have gone to a connection that is dead.
	}
	l.counts = l.counts || n.stood == 0 && !n.isElsewhere || l.connected < n.stood
	n.came, n.isDead, l.heard = m.Came, false, h.w.Arrived
	switch {
	case m.Type == nodeDeath:
		n.bury(h, m)
	case m.Type == nodeBirth && l.counts && n.born && m.Hash == n.birth.Hash && (m.IsStamped || h.isResent):
		m.slip, m.number = n.birth, n.order.first // Its first copy may not have been kept.
		n.readBirth(h, m)
	case m.Type == nodeBirth && n.doubted != 0 && n.asked > n.doubted: // It answers for the last, which was no late one either.
		n.beBorn(h, l, m)
	case m.Type == nodeBirth && l.counts && n.born && m.isOvertakenBy(&n.birth) && n.order.stamp >= n.birth.Stamp:
		n.setAside(h, m, m.Stamp > n.order.wholeUntil)
	case !n.born && n.book.isOvertaken(&m.slip):
		n.setAside(h, m, true)
	case m.Type == nodeBirth:
		n.beBorn(h, l, m)
	case !l.counts:
		n.setAside(h, m, false) // Its node's next birth, or its gap, deals with that.
		n.book.offer(m.id())
	default:
		n.isDisorderly = n.isDisorderly || len(n.links) > 1 && n.outlives(l)
		n.follow(h, m)
	}
	if l.counts {
		n.stood = max(n.stood, h.came)
	}
}

// outlives reports whether another connection has brought the node's messages since one was made.
func (n *edgeNode) outlives(l *link) bool {
	return slices.ContainsFunc(n.links, func(other *link) bool { return other != l && other.counts && other.heard > l.connected })
}

func (n *edgeNode) beBorn(h hand, l *link, m *incoming) {
	if !l.counts && n.stood != 0 {
		n.end(h, n.stood)
	}
	former, wholeUntil := n.dropGapsAfter(h, &m.slip), n.order.stamp
	n.doubtGaps(h, 0)
	if !n.order.isWhole() {
		n.skipped, n.resumed, wholeUntil = true, nil, 0
	}
	n.outlast(h, m)
	n.endTail(h)
	n.forgetAll(h, h.w.Arrived)
	if n.restart(beginAt(m)); n.born {
		n.order.former, n.order.wholeUntil = former, wholeUntil
	}
	n.born, n.birth, n.bdSeq, n.needed, n.skipped, n.isElsewhere, l.counts = true, m.slip, m.BdSeq, false, false, false, true
	n.handover, n.numbers, n.doubted = n.handOver(h.w), nil, 0
	n.define(h.w, &m.message)
	n.noteNewest(h, m)
	n.readBirth(h, m)
	n.logNumber(h, m)
	n.book.offerSince(m.Came - mostOvertaken)
}

// follow takes any message but an NBIRTH or NDEATH.
func (n *edgeNode) follow(h hand, m *incoming) {
	isFirst := n.order.newest == 0
	turn := n.order.place(m, n.born, n.isDisorderly || h.isResent, &n.birth)
	if turn == stray {
		m.isLate = true
		n.setAside(h, m, m.Stamp > n.order.wholeUntil)
		return
	}
	if isFirst && h.isRelayed {
		n.resumed = &resumption{m.Seq, m.Hash, h.isResent || m.IsStamped, h.connected, m.Stamp}
	}
	switch n.needed = n.needed || !n.born; turn {
	case afterGap:
		n.openGap(h)
	case filling:
		n.isDisorderly = true
		n.closeGap(h, m.number)
	}
	m.isLate = m.isLate || turn == filling || turn == repeat
	if d := n.devices[m.Device]; d != nil && m.Type == deviceDeath && m.number >= d.from {
		n.backdate(h, d, timeOf(m.millis))
	}
	if turn == inTurn || turn == afterGap {
		n.noteNewest(h, m)
	}
	n.deliver(h, m)
	if !n.born || turn == afterGap || turn == filling { // Another edge may follow the node by now.
		n.park(h, m)
	}
	if turn == filling {
		n.release(h, m.number)
	}
	n.logNumber(h, m)
}

func (n *edgeNode) noteNewest(h hand, m *incoming) {
	n.heard, n.sent, n.history = h.w.Arrived, 0, 0
	if m.isParked {
		n.heard = m.Came
	}
	n.stamps.note(timeOf(m.millis), n.heard)
}

// deliver gives a message that has its number to its device.
func (n *edgeNode) deliver(h hand, m *incoming) {
	d := n.devices[m.Device]
	switch {
	case d != nil && m.number < d.from: // The device has since been born again, or died.
		n.setAside(h, m, m.number < n.order.lost || n.order.missingAfter(m.number) < d.from)
	case m.Type == deviceBirth:
		if !n.born {
			n.noteBreak(m.Device)
		}
		if d != nil && d.from != m.number {
			n.doubtGaps(h, 0) // They will no longer bear on the device.
			n.outlast(h, m)
			n.forget(h, m.Device, h.w.Arrived)
		} else if d != nil && m.isParked { // Another edge has vouched for this copy, and takes that back when it yields.
			d.since = max(d.since, h.came)
		}
		n.readBirth(h, m)
	case m.Type == deviceDeath:
		n.buryDevice(h, m)
	default:
		n.readData(h, m)
	}
}

// isWholeUpTo reports whether no message is missing from a device's birth, or else its node's, until one of its own.
func (n *edgeNode) isWholeUpTo(m *incoming) bool {
	from := n.bornAt(m.Device)
	return from >= n.order.lost && n.order.missingAfter(from) > m.number
}

func (n *edgeNode) bornAt(device string) int64 {
	if d := n.devices[device]; d != nil {
		return d.from
	}
	return 0
}

// device returns the one that a message is of, or refuses that and returns nil.
func (n *edgeNode) device(h hand, m *incoming) *device {
	if d := n.devices[m.Device]; d != nil {
		return d
	}
	if h.metrics.Load() >= maxMetrics {
		n.noteBreak(m.Device)
		h.w.Malformed(h.place, errTooMany)
		return nil
	}
	d := newDevice(h, turbineOf(h.w, m.Device, n.Node))
	d.since, d.leg = h.came, n.leg(h.w)
	if m.isBirth() {
		d.since = max(d.since, n.lastBirths[m.Device])
	}
	n.devices[m.Device] = d
	return d
}

func (n *edgeNode) readBirth(h hand, m *incoming) {
	n.park(h, m)
	d := n.device(h, m)
	if d == nil {
		return
	}
	d.born, d.from = true, m.number
	if err := d.declareAll(&m.message); err != nil {
		n.noteBreak(m.Device)
		h.w.Malformed(h.place, err)
	}
	d.imply(n.impliedIn(h.w, &m.message))
	n.weighBirth(h, m, d)
	got := n.read(h, m, d, reading{isConfirmed: true, isBirth: true})
	n.judgeTail(h, m.Device, d)
	n.doubtMisread(h, m.Device)
	_, d.refused = h.w.ProblemAt(h.place)
	if isWhole := d.unparkOld(h, n.source(m.Device)); got.part != nil && isWhole {
		n.carryOn(h, m, d)
	}
	h.w.Declare(n.source(m.Device), d.summary(h.w, got.part, n.bdSeq))
	h.w.Declare(n.rosterName(m.Device), d.roster())
	n.listDevice(h.w, m.Device)
	n.noteRead(h, m)
}

func (n *edgeNode) readData(h hand, m *incoming) {
	d := n.device(h, m)
	if d == nil {
		return
	}
	isWhole, isContested := n.isWholeUpTo(m), d.isContested(m)
	how := reading{isConfirmed: d.born && isWhole && !isContested, isAgain: m.isParked}
	how.mayWait = !how.isConfirmed && (!h.tellsRefusals || !n.born || !isWhole || isContested)
	how.isUnstamped = how.isConfirmed && !m.IsStamped && n.isBehindRelay(h) && !h.w.HasFixedAliases()
	got := n.read(h, m, d, how)
	if how.isConfirmed {
		n.noteUse(h, d, m, &got)
	} else if (isContested || d.goesOn && isWhole) && got.waits { // If it is of this birth, it may have any change.
		d.doubt(h, field.Lost, max(h.w.Arrived, d.since+birthsApart))
	}
	n.needed = n.needed || isWhole && (got.waits || got.isUndeclared)
	if got.waits || !isWhole && got.history != 0 {
		m.Waits, m.Turbine = m.Waits || got.waits, got.part.Turbine()
		n.park(h, m)
		if !isWhole {
			n.hold(m)
		}
	}
	if !got.waits {
		n.noteRead(h, m)
	}
}

// setAside takes a message that has no place among the node's numbers here. What needs no birth is read.
func (n *edgeNode) setAside(h hand, m *incoming, mayPrecedeLoss bool) {
	if m.isParked {
		return
	}
	if m.Type == nodeBirth {
		n.doubted = h.w.Arrived
	}
	if d := n.device(h, m); d != nil && m.Type != deviceDeath {
		m.isLate = true
		if got := n.read(h, m, d, reading{mayWait: true, isAside: true, mayPrecedeLoss: mayPrecedeLoss}); got.waits {
			m.Waits, m.Turbine = true, got.part.Turbine()
		}
	}
	n.park(h, m)
}

// read adds a message's samples, and notes what follows from them.
func (n *edgeNode) read(h hand, m *incoming, d *device, how reading) outcome {
	how.isInOrder = m.isLate || n.isDisorderly
	how.isReplay = !how.isAside && !n.skipped && (!n.born || n.order.lost == 0 && n.order.missingAfter(0) > m.number)
	if how.trust = n.trust(h.w); how.trust != untrusted && !how.isConfirmed {
		how.last = n.lastAliases(h.w, m.Device, d)
	}
	got := d.read(h, m, how)
	if got.isBroken {
		n.noteBreak(m.Device)
	}
	if got.hasRead {
		n.arrived, n.order.hasRead = max(n.arrived, h.w.Arrived), true
	}
	if m.number == n.order.newest {
		n.sent, n.history = max(n.sent, got.sent), max(n.history, got.history)
	} else if !how.isAside && got.hasRead {
		n.doubtAfter(h, d, m.number, &got)
	}
	if got.isGarbled {
		n.lose(h)
	}
	return got
}

// forget ends a device. After a stall, a birth on another connection may have come before this one was
// last read, so its values are also doubted from when its last message came.
func (n *edgeNode) forget(h hand, name string, read sample.Time) {
	d := n.devices[name]
	if d == nil {
		return
	}
	n.doubtDevice(h, d, read)
	d.free()
	n.keepEarlier(h, name, d)
	if delete(n.devices, name); n.isDisorderly && len(n.lastBirths) < mostBroken {
		if n.lastBirths == nil {
			n.lastBirths = map[string]sample.Time{}
		}
		n.lastBirths[name] = d.since + birthsApart
	}
}

func (n *edgeNode) doubtDevice(h hand, d *device, read sample.Time) {
	d.doubt(h, field.Doubt, max(read, n.arrived))
	if h.came < h.read && h.came < read {
		d.doubt(h, field.Doubt, h.came)
	}
}

func (n *edgeNode) forgetAll(h hand, read sample.Time) {
	for name := range n.devices {
		n.forget(h, name, read)
	}
}

// end is for a node that was last heard at some time, and is no longer followed.
func (n *edgeNode) end(h hand, heard sample.Time) {
	n.doubtGaps(h, 0)
	n.forgetAll(h, heard)
	n.letGo()
	n.asked = 0
}

func (n *edgeNode) letGo() {
	n.restart(order{})
	n.born, n.bdSeq, n.stood, n.needed, n.skipped = false, noBdSeq, 0, false, false
	n.heard, n.sent, n.history, n.stamps, n.moves = 0, 0, 0, stamps{}, moves{later: n.later}
	for _, l := range n.links {
		l.counts = false
	}
}

// yield leaves the node to another edge, which has had a birth. That may be nil.
func (n *edgeNode) yield(h hand, birth *slip) {
	n.dropGapsAfter(h, birth)
	n.doubtGaps(h, 0)
	if birth != nil {
		n.endTail(h)
	}
	for name, d := range n.devices {
		if d.born || d.goesOn { // That edge's word for a DBIRTH that came here comes before this doubt, and voids it.
			d.doubt(h, field.Doubt, max(cmp.Or(birth, new(slip)).Came, d.since+2*birthsApart))
			if birth != nil && birth.Connected >= n.stood { // It has moved there, and was last heard here before that.
				d.doubt(h, field.Doubt, max(n.stood, d.since))
			}
			d.free()
			d.isInTail = false
			n.keepEarlier(h, name, d)
			delete(n.devices, name)
		}
		d.from = 0
	}
	n.letGo()
	n.isElsewhere, n.isDisorderly, n.yielded = true, true, h.w.Arrived
}
