package mqtt

import (
	"bytes"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Each NBIRTH begins the numbers again, so a message of one session may have just the next number of another. Only on a node's own
// connection is the order certain. Elsewhere, two births of a device with other aliases are rivals for each message whose timestamp
// would fit both. Such a message waits for the next birth. If it was read before the rival was known, its samples are made bad.

var errRivalBirth = errors.New("data that was read by alias is now marked as bad, since it may be of a birth with other aliases that came out of order")

const (
	// mostUses is how many a device has. Older ones are joined.
	mostUses = 64
	// mostEarlier is how many of a device's replaced births are kept.
	mostEarlier = 2
)

// rivalry is what a device that has been born needs for that.
type rivalry struct {
	// stamp is its birth's, or zero if that had none or came on the node's own connection.
	stamp sample.Time
	// sameSince is the stamp of the first of the births up to this one that had its aliases.
	sameSince sample.Time
	bdSeq     uint64
	// Data is contested if its timestamp is up to contestedUntil, or from contestedFrom on. Either may be zero.
	contestedUntil, contestedFrom sample.Time
	uses                          []use
	reach                         reach // The last that the logs have, of those that do for a while.
	// came is its birth's, and claimed when the logs were last told that it is read by that.
	came, claimed sample.Time
	// weighed has the ids of the births in the book that it has been held against.
	weighed map[uint64]bool
}

// use is some messages that were read by a birth's aliases.
type use struct {
	first, last sample.Time // Their timestamps.
	// back and ahead are the most by which a sample's time lay before and after its message's.
	back, ahead sample.Time
}

func (u use) join(other use) use {
	return use{min(u.first, other.first), max(u.last, other.last), max(u.back, other.back), max(u.ahead, other.ahead)}
}

// noteUse takes a message that has been read.
func (n *edgeNode) noteUse(h hand, d *device, m *incoming, got *outcome) {
	if d.stamp == 0 || !m.IsStamped || got.oldestByAlias == noneByAlias {
		return
	}
	if len(d.uses) == mostUses {
		for i := range mostUses / 4 {
			d.uses[i] = d.uses[2*i].join(d.uses[2*i+1])
		}
		d.uses = slices.Delete(d.uses, mostUses/4, mostUses/2)
	}
	back := m.Stamp - timeOf(got.oldestByAlias)
	d.uses = append(d.uses, use{m.Stamp, m.Stamp, back, got.sent - m.Stamp})
	n.claim(h, m.Device, d)
	n.logReach(h, d, m, back, got.history != 0)
}

// usedIn returns the times of the samples that messages had whose timestamps are in a span.
func (d *device) usedIn(stamps sample.Span) (times sample.Spans) {
	for _, u := range d.uses {
		if part := stamps.Clip(sample.Span{From: u.first - 1, To: u.last}); !part.Empty() {
			times = times.Add(sample.Span{From: part.From - u.back, To: part.To + u.ahead})
		}
	}
	return times
}

func (d *device) isContested(m *incoming) bool {
	return m.IsStamped && (m.Stamp <= d.contestedUntil || d.contestedFrom != 0 && m.Stamp >= d.contestedFrom)
}

// otherwiseIn returns the names whose aliases stand for something else in another birth.
func (d *device) otherwiseIn(other *device) (names [][]byte) {

	compare := func(own, others map[uint64]*declared) {
		for alias, m := range own {
			if rival := others[alias]; rival != nil && (rival.datatype != m.datatype || !bytes.Equal(rival.name, m.name)) {
				names = append(names, d.namesUnder(m)...)
			}
		}
	}
	compare(d.byAlias, other.byAlias)
	for name, m := range d.byName {
		if len(m.members) > 0 && other.byName[name] != nil {
			compare(m.members, other.byName[name].members)
		}
	}
	return names
}

// namesUnder returns a metric's name, or those of a template's members.
func (d *device) namesUnder(m *declared) (names [][]byte) {
	if m.datatype != typeTemplate {
		return [][]byte{m.name}
	}
	prefix := slices.Concat(m.name, []byte("/"))
	for _, member := range d.byName {
		if bytes.HasPrefix(member.name, prefix) {
			names = append(names, member.name)
		}
	}
	return names
}

// weigh holds a device against another of its births. It reports whether they are rivals.
func (n *edgeNode) weigh(h hand, name string, d, other *device) bool {
	if d.stamp == 0 || other.stamp == 0 {
		return false
	}
	names := d.otherwiseIn(other)
	if len(names) == 0 {
		return false
	}
	stamps := sample.Span{From: other.stamp - 1, To: sample.Forever}
	if other.stamp < d.stamp {
		if stamps.To = d.stamp; other.stamp < d.sameSince {
			stamps.To = d.sameSince
		}
		if other.bdSeq != d.bdSeq { // The node has connected again in between.
			stamps.To--
		}
		d.contestedUntil = max(d.contestedUntil, stamps.To)
	} else if d.contestedFrom == 0 || other.stamp < d.contestedFrom {
		d.contestedFrom = other.stamp
	}
	if times := d.usedIn(stamps); len(times) > 0 {
		n.disown(h, name, d, names, sample.Span{From: times[0].From, To: times[len(times)-1].To})
	}
	return true
}

// disown makes bad what a device's aliases have given some names in a span of source times.
func (n *edgeNode) disown(h hand, name string, d *device, names [][]byte, times sample.Span) {
	if part := h.w.Turbine(noPacket, d.turbine); part != nil {
		h.w.Disown(part, names, times)
		h.w.Malformed(noPacket, errRivalBirth)
	}
	// Any switch's change may have been taken for something else.
	d.doubt(h, field.LostAfter, times.From)
	n.needed, n.hasMisread[name] = true, true
}

// weighBirth takes a device that has just been declared.
func (n *edgeNode) weighBirth(h hand, m *incoming, d *device) {
	earlier := n.earlier[m.Device]
	if n.isOwn(h) {
		for _, was := range earlier {
			was.stamp = 0
		}
		return
	}
	if !m.IsStamped || d.stamp != 0 {
		return
	}
	d.stamp, d.sameSince, d.bdSeq, d.weighed = m.Stamp, m.Stamp, n.bdSeq, map[uint64]bool{m.id(): true}
	d.came = m.Came
	n.claim(h, m.Device, d)
	for i, was := range slices.Backward(earlier) {
		isRival := n.weigh(h, m.Device, was, d)
		if was.weighed != nil {
			was.weighed[m.id()] = true
		}
		if !isRival && i == len(earlier)-1 && was.stamp != 0 && was.stamp <= d.stamp {
			d.sameSince, d.contestedUntil = was.sameSince, min(was.contestedUntil, d.stamp)
			if was.contestedFrom != 0 && was.contestedFrom < d.stamp { // Its rival came in between.
				d.sameSince, d.contestedUntil = d.stamp, d.stamp
			}
		}
		n.weigh(h, m.Device, d, was)
	}
}

// isOwn reports whether the message in hand has come on the node's own connection, which has its NDEATH as a will.
// One with no will must bring no other node, and take this one's commands alone.
func (n *edgeNode) isOwn(h hand) bool {
	if h.will != "" || h.isBridged {
		return !h.isBridged && h.will == sparkplugRoot+"/"+n.Group+"/"+nodeDeath+"/"+n.Node
	}
	return len(h.links) == 1 && !n.isDisorderly && slices.Contains(h.filters, n.commandTopic())
}

// isBehindRelay reports whether something shows that the message in hand has come through one.
func (n *edgeNode) isBehindRelay(h hand) bool {
	return !n.isOwn(h) && (h.isBridged || h.will != "" || len(h.links) > 1 || n.isDisorderly)
}

// keepEarlier takes a device that has ended.
func (n *edgeNode) keepEarlier(h hand, name string, d *device) {
	if !d.born {
		return
	}
	n.endClaim(h, name, d)
	if n.earlierMetrics += len(d.byName) + 1; n.earlier == nil || n.earlierMetrics > mostEarlier*maxMetrics {
		n.earlier, n.earlierMetrics = map[string][]*device{}, len(d.byName)+1
	}
	list := append(n.earlier[name], d)
	if len(list) > mostEarlier {
		n.earlierMetrics -= len(list[0].byName) + 1
		list = slices.Delete(list, 0, 1)
	}
	n.earlier[name] = list
}

// toWeigh returns the devices that have yet to be held against a birth.
func (n *edgeNode) toWeigh(birth *slip) []*device {
	return slices.DeleteFunc(append([]*device{n.devices[birth.Device]}, n.earlier[birth.Device]...), func(d *device) bool {
		return d == nil || d.stamp == 0 || d.weighed[birth.id()]
	})
}

// weighParked is for the births that were set aside, or came to other edges. It reports whether any is left.
func (n *edgeNode) weighParked(d *desk) (isLeft bool) {
	var logged sample.Span
	wanted := map[uint64]bool{}
	n.mu.Lock()
	for id, e := range n.book.entries {
		if e.isBirth() && e.IsStamped && len(n.toWeigh(&e.slip)) > 0 {
			wanted[id], logged = true, logged.Hull(sample.Span{From: e.Logged - 1, To: e.Logged})
		}
	}
	n.mu.Unlock()
	if len(wanted) == 0 {
		return false
	}
	found, _ := d.w.Parked(d.ctx, n.key, log.ParkedBirths, logged)
	for _, record := range found {
		b := unmarshal[parkedBirth](record)
		if !wanted[b.Slip.id()] {
			continue
		}
		delete(wanted, b.Slip.id())
		other := d.born(&b)
		n.mu.Lock()
		for _, each := range n.toWeigh(&b.Slip) {
			other.stamp, other.bdSeq, each.weighed[b.Slip.id()] = b.Slip.Stamp, b.BdSeq, true
			n.weigh(d.hand, b.Slip.Device, each, other)
		}
		n.doubtMisread(d.hand, b.Slip.Device)
		n.mu.Unlock()
	}
	return len(wanted) > 0
}

// doubtMisread is for a device whose data may have been read by the wrong birth. Its last birth's values may have changed in that.
func (n *edgeNode) doubtMisread(h hand, name string) {
	if d := n.devices[name]; d != nil && n.hasMisread[name] {
		d.doubt(h, field.Lost, max(h.w.Arrived, d.since)+birthsApart)
	}
	delete(n.hasMisread, name)
}
