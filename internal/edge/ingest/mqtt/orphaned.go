package mqtt

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The edge that has read data by a device's last birth may have stopped before a rival comes (rivals.go). So the edge that takes a
// birth with other aliases looks in the logs for samples that came before it, though they may have been sent after it.
// The logs have the samples' times and not their messages', so a mark says by how much the first may be earlier.

// One mark does for reachLasts, unless its message has history, or is more than usualReach later than its samples.
const reachLasts, usualReach = 5 * sample.Minute, sample.Second

// reach says that a device's messages with timestamps From one time To another have samples that are at most Back earlier. It is stored.
type reach struct {
	_              struct{} `cbor:",toarray"`
	Device         string
	From, To, Back sample.Time
}

// logReach takes a message that has been read by alias.
func (n *edgeNode) logReach(h hand, d *device, m *incoming, back sample.Time, hasHistory bool) {
	if back <= 0 || back <= d.reach.Back && d.reach.From <= m.Stamp && m.Stamp <= d.reach.To {
		return
	}
	r := reach{Device: m.Device, From: m.Stamp, To: m.Stamp, Back: back}
	if !hasHistory && back <= usualReach {
		r.To, r.Back = m.Stamp+reachLasts, min(2*back, usualReach)
		h.w.WhenKept(func() { n.all.with(n.key, n.nodeID, func(*edgeNode) { d.reach = r }) })
	}
	h.w.Park(n.key, log.ParkedMarks, records.Marshal(mark{Reach: &r}))
}

// weighLogged holds the births that have come here against those before. It reports whether any is left.
func (n *edgeNode) weighLogged(d *desk) (isLeft bool) {
	n.mu.Lock()
	due := n.unweighed
	n.unweighed = nil
	n.mu.Unlock()
	if len(due) == 0 {
		return false
	}
	births, isWhole := d.parkedBirths()
	due = slices.DeleteFunc(due, func(s slip) bool {
		list := births[s.Device]
		at := slices.IndexFunc(list, func(b *parkedBirth) bool { return b.Slip.id() == s.id() })
		if at < 0 {
			return isWhole && d.w.Arrived-s.Logged > inFlight
		}
		isDone := n.weighLast(d, list[:at], list[at])
		d.commit()
		return isDone && d.err == nil
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unweighed = append(n.unweighed, due...)
	return len(n.unweighed) > 0
}

// weighLast takes a birth and those that came before. It reports false if edges that are away may have more samples.
func (n *edgeNode) weighLast(d *desk, before []*parkedBirth, b *parkedBirth) (isDone bool) {
	name, stamps := b.Slip.Device, sample.Span{From: b.Slip.Stamp - 1, To: sample.Forever}
	was := n.deviceOf(d.w, name, b.Before)
	if len(before) > 0 {
		last := before[len(before)-1]
		n.mu.Lock()
		isReadHere := slices.ContainsFunc(append([]*device{n.devices[name]}, n.earlier[name]...), func(own *device) bool {
			return own != nil && own.weighed[last.Slip.id()] && own.stamp == last.Slip.Stamp
		})
		n.mu.Unlock()
		if isReadHere {
			return true
		}
		if was = d.born(last); last.Slip.Stamp > b.Slip.Stamp {
			stamps.To = last.Slip.Stamp
		}
	}
	names := was.otherwiseIn(d.born(b))
	if len(names) == 0 {
		return true
	}
	part := d.w.Turbine(noPacket, was.turbine)
	if part == nil {
		return true
	}
	marks, hasMarks := d.w.Parked(d.ctx, n.key, log.ParkedMarks, sample.Span{From: min(b.Slip.Stamp, b.Slip.Came) - 2*reachLasts, To: sample.Forever})
	times := stamps
	for _, record := range marks {
		if r := unmarshal[mark](record).Reach; r != nil && r.Device == name {
			if fit := stamps.Clip(sample.Span{From: r.From - 1, To: r.To}); !fit.Empty() {
				times.From = min(times.From, fit.From-r.Back)
			}
		}
	}
	times, hasSamples := d.w.Logged(d.ctx, part, names, times, func(arrived, at sample.Time) bool {
		isOwnValue := func(other *parkedBirth) bool { return arrived == other.Slip.Logged && at == other.Slip.Stamp } // It came with its name.
		return arrived < b.Slip.Came && !slices.ContainsFunc(before, isOwnValue)
	})
	if !times.Empty() {
		n.mu.Lock()
		n.disown(d.hand, name, was, names, times)
		n.doubtMisread(d.hand, name)
		n.mu.Unlock()
	}
	return hasMarks && hasSamples
}
