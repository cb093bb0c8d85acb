package mqtt

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The edge that has read data by a device's last birth may stop before it hears of a rival (rivals.go). So a relayed birth is logged
// with a duty: to find in the logs the samples that may have been sent after it, and came before it or were read by an earlier birth
// (claims.go). Its own edge looks first. Whoever has it in its log looks again at each sweep, which follows any edge's stop.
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

// duties are the relayed births that a node's clerk has to look for samples of.
type duties struct {
	due      []duty
	isAllDue bool // All that the logs have are.
}

type duty struct {
	slip
	next sample.Time // It waits until then.
}

// search is what has been done of a duty. It is stored.
type search struct {
	_     struct{} `cbor:",toarray"`
	Birth uint64
	// Before says that what is left is under the claims of births that came before then.
	Before sample.Time
	// Bad has the source times that have been made so.
	Bad sample.Span
}

// weighLogged does the duties that are due. It reports whether any is left.
func (n *edgeNode) weighLogged(d *desk) (isLeft bool) {
	now := d.w.Arrived
	n.mu.Lock()
	due, isAllDue := n.duties.due, n.duties.isAllDue
	if !isAllDue && !slices.ContainsFunc(due, func(s duty) bool { return s.next <= now }) {
		n.mu.Unlock()
		return len(due) > 0
	}
	n.duties = duties{}
	n.mu.Unlock()
	births, isWhole := d.parkedBirths()
	past := d.pastReadings()
	for _, list := range births {
		for _, b := range list {
			if isAllDue && b.IsRelayed && !slices.ContainsFunc(due, func(s duty) bool { return s.id() == b.Slip.id() }) {
				due = append(due, duty{slip: b.Slip})
			}
		}
	}
	var left []duty
	for _, s := range due {
		list, age := births[s.Device], now-s.Logged
		isDone := isWhole && age > inFlight
		if at := slices.IndexFunc(list, func(b *parkedBirth) bool { return b.Slip.id() == s.id() }); at >= 0 {
			isRival, isSearched := n.weighLast(d, past, list[:at], list[at])
			d.commit()
			// Data that has overtaken it may still be on its way to another edge, which then needn't wait for a sweep.
			if isDone = isSearched && d.err == nil; isDone && isRival && age < keepSlips {
				isDone, s.next = false, now+age
			}
		}
		if !isDone {
			left = append(left, s)
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.duties.due, n.duties.isAllDue = append(n.duties.due, left...), n.duties.isAllDue || isAllDue && !isWhole
	return len(n.duties.due) > 0 || n.duties.isAllDue
}

// hasWeighed reports whether this edge has read by a birth, and held that against another in memory.
func (n *edgeNode) hasWeighed(b, other *slip) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(append([]*device{n.devices[b.Device]}, n.earlier[b.Device]...), func(own *device) bool {
		return own != nil && own.weighed[b.id()] && own.weighed[other.id()] && own.stamp == b.Stamp
	})
}

// weighLast takes a birth and those that came before. isWhole is false if edges that are away may have more samples.
func (n *edgeNode) weighLast(d *desk, past *readings, before []*parkedBirth, b *parkedBirth) (isRival, isWhole bool) {
	name, stamps := b.Slip.Device, sample.Span{From: b.Slip.Stamp - 1, To: sample.Forever}
	done, isBegun := past.searches[b.Slip.id()]
	next := search{Birth: b.Slip.id(), Before: cmp.Or(done.Before, b.Slip.Came), Bad: done.Bad}
	was, born := n.deviceOf(d.w, name, b.Before, nil), d.born(b)
	if len(before) > 0 {
		last := before[len(before)-1]
		if !isBegun && n.hasWeighed(&last.Slip, &b.Slip) {
			next.Before = last.Slip.Came
		}
		if was = d.born(last); last.Slip.Stamp > b.Slip.Stamp {
			stamps.To = last.Slip.Stamp
		}
	}
	names := was.otherwiseIn(born)
	if len(names) == 0 {
		return false, true
	}
	isOwnValue := func(e *log.Entry, at sample.Time) bool { // It came with its name.
		isOf := func(other *parkedBirth) bool { return e.Arrived == other.Slip.Logged && at == other.Slip.Stamp }
		return isOf(b) || slices.ContainsFunc(before, isOf)
	}
	isWhole = past.isWhole
	takeBack := func(by *device, names [][]byte, stamps sample.Span, isMisread func(*log.Entry) bool) {
		times, isAll := n.timesIn(d, b, by, names, stamps, func(e *log.Entry, at sample.Time) bool {
			return !done.Bad.Has(at) && isMisread(e) && !isOwnValue(e, at)
		})
		if isWhole = isWhole && isAll; !times.Empty() {
			n.mu.Lock()
			defer n.mu.Unlock()
			if by == was {
				next.Bad = next.Bad.Hull(times)
				times = next.Bad
			}
			n.disown(d.hand, name, by, names, times)
			n.doubtMisread(d.hand, name)
		}
	}
	isFirst := !isBegun && next.Before == b.Slip.Came
	claims := past.claimsOf(name, sample.Span{To: next.Before - 1})
	if isFirst || len(claims) > 0 {
		takeBack(was, names, stamps, func(e *log.Entry) bool { return isFirst && e.Arrived < b.Slip.Came || claims.cover(e) })
	}
	if !isBegun && stamps.To != sample.Forever && !n.hasWeighed(&b.Slip, &before[len(before)-1].Slip) { // It is the older, and its edge may not have heard of the last.
		own := past.claimsOf(name, sample.Span{From: b.Slip.Came - 1, To: b.Slip.Came})
		takeBack(born, born.otherwiseIn(was), sample.Span{From: stamps.To - 1, To: sample.Forever}, own.cover)
	}
	if d.commit(); d.err == nil && isWhole && next != done {
		d.w.Park(n.key, log.ParkedReadings, records.Marshal(readingNews{Search: &next}))
	}
	return true, isWhole
}

// timesIn returns those of some names' samples that count, and whose messages' timestamps may lie in a span near a birth.
func (n *edgeNode) timesIn(d *desk, b *parkedBirth, of *device, names [][]byte, stamps sample.Span, counts func(*log.Entry, sample.Time) bool) (times sample.Span, isWhole bool) {
	part := d.w.Turbine(noPacket, of.turbine)
	if part == nil {
		return sample.Span{}, true
	}
	marks, hasMarks := d.w.Parked(d.ctx, n.key, log.ParkedMarks, sample.Span{From: min(b.Slip.Stamp, b.Slip.Came) - 2*reachLasts, To: sample.Forever})
	times = stamps
	for _, record := range marks {
		if r := unmarshal[mark](record).Reach; r != nil && r.Device == b.Slip.Device {
			if fit := stamps.Clip(sample.Span{From: r.From - 1, To: r.To}); !fit.Empty() {
				times.From = min(times.From, fit.From-r.Back)
			}
		}
	}
	times, hasSamples := d.w.Logged(d.ctx, part, names, times, counts)
	return times, hasMarks && hasSamples
}
