package mqtt

import (
	"maps"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// A node that can't be asked may never have the birth that moved.go waits for. If its numbers have gone on, and its data can be read
// without one, its clerk voids the doubts all the same. The connection then vouches for the values, as it would have with a birth.

// mostListed bounds the devices that the ledger lists for a node.
const mostListed = 1024

func (id *nodeID) devicesName() string { return "devices of " + id.name() }

// listedDevices returns those that have had a birth. Some may send nothing for long.
func (n *edgeNode) listedDevices(w *field.Write) []string {
	return strings.Split(string(w.Declared(n.devicesName())), "/")
}

func (n *edgeNode) listDevice(w *field.Write, name string) {
	if names := n.listedDevices(w); !slices.Contains(names, name) {
		names = append(names, name)
		w.Declare(n.devicesName(), []byte(strings.Join(slices.Delete(names, 1, max(1, len(names)-mostListed)), "/")))
	}
}

// goingOn is what a node needs for that.
type goingOn struct {
	// from is nil unless its numbers go on from its last connection's. sought is when that was last looked for, of some times.
	from   *field.Handover
	sought sample.Time
	times  int
	// weighed has the devices that are done with, unless their aliases come to be trusted more.
	weighed map[string]faith
}

// goOn is for a node that has had no birth since its bridge moved. Call it without the node's lock: no live message may wait for its looks in the logs.
func (n *edgeNode) goOn(h hand) {
	g, now := &n.goingOn, h.w.Arrived
	n.mu.Lock()
	defer n.mu.Unlock()
	resumed := n.resumed
	mayAsk := func(l *link) bool { return l.canAsk && now-l.connected < birthPatience }
	// A bridge's full queue may yet show a gap, which only a timestamp can date.
	stands := func() bool { return !n.born && n.resumed == resumed && n.order.isWhole() && n.order.stamp != 0 }
	if resumed == nil || !stands() || slices.ContainsFunc(n.links, mayAsk) {
		return
	}
	if g.from == nil && g.times < 2 && now-g.sought > inFlight { // The last numbers may be logged late.
		n.mu.Unlock()
		from, session := n.follows(h.w, resumed, 0, sessionBits)
		if n.mu.Lock(); !stands() {
			return
		}
		*g, n.session = goingOn{from, now, g.times + 1, map[string]faith{}}, session
	}
	from, trust := g.from, n.trust(h.w)
	if from == nil {
		return
	}
	for _, name := range slices.AppendSeq(n.listedDevices(h.w), maps.Keys(n.devices)) {
		if was, isWeighed := g.weighed[name]; isWeighed && was >= trust {
			continue
		}
		last, isFinal := n.tableToGoOn(h, name, trust)
		if last != nil {
			if n.lookAhead(h, last, from); !stands() {
				return
			}
			last, isFinal = n.tableToGoOn(h, name, trust)
		}
		if d := n.devices[name]; last != nil {
			n.goOnWith(h, name, last)
		} else if d != nil && d.born && h.w.KnownTurbine(d.turbine) != nil {
			n.beginNumbers(h, d)
		}
		if isFinal {
			g.weighed[name] = trust
		}
	}
}

// lookAhead has a handover read what it needs for a device. It lets go of the node's lock meanwhile.
func (n *edgeNode) lookAhead(h hand, d *device, from *field.Handover) {
	names := &device{turbine: d.turbine, leg: d.leg, byName: map[string]*declared{}}
	for m := range d.all {
		names.byName[string(m.name)] = &declared{name: m.name, isHousekeeping: m.isHousekeeping}
	}
	n.mu.Unlock()
	defer n.mu.Lock()
	names.carry(hand{h.sparkplug, h.w.Next(), noPacket}, from) // That write is never committed.
}

// tableToGoOn returns what a device's last birth declared, if none of its changes can have been missed. That is final unless some of its data has yet to be read.
func (n *edgeNode) tableToGoOn(h hand, name string, trust faith) (last *device, isFinal bool) {
	if d := n.devices[name]; n.broken[name] || d != nil && (d.born || d.goesOn) {
		return nil, true
	}
	if last = n.book.last.tables[name]; last == nil {
		last = n.rostered(h.w, name)
	}
	if trust != fixed && (last == nil || last.hasAliases()) {
		return nil, true
	}
	if isRead, isRefused := n.parkedOf(name, sample.Forever); !isRead || isRefused || last == nil || h.w.KnownTurbine(last.turbine) == nil {
		return nil, isRead
	}
	return last, true
}

func (n *edgeNode) goOnWith(h hand, name string, last *device) {
	if n.devices[name] == nil {
		n.devices[name] = n.blank(h.w, name)
	}
	d := n.devices[name]
	d.last, d.goesOn = last, true
	n.vouch(h, d, n.goingOn.from)
	n.beginNumbers(h, last)
}

// beginNumbers has them logged from the newest on, for the next move.
func (n *edgeNode) beginNumbers(h hand, d *device) {
	if n.numbers != nil {
		return
	}
	if n.findNumbers(h, d); n.numbers != nil {
		h.w.AddNumber(n.numbers, n.number(uint8(n.order.newest), n.order.hashes[n.order.newest%remembered]))
	}
}

func (d *device) hasAliases() bool {
	return len(d.byAlias) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(d.byName)), func(m *declared) bool { return len(m.members) > 0 })
}

// vouch has a device's connection stand for its values from now on, if it has missed none of their changes.
func (n *edgeNode) vouch(h hand, d *device, from *field.Handover) {
	d.since = max(sample.Now(), d.since+birthsApart)
	d.eachSensor(h, func(part *field.Part, name []byte) { h.w.GoOn(from, part, name, d.leg, d.since) })
}

// hasOutlasted reports whether the node has gone on sending, with no gap and no birth, since the farm took this edge back.
// What was read just after that may have come long before.
func (n *edgeNode) hasOutlasted() bool {
	return n.dropped != 0 && min(n.heard, n.stood) > n.dropped+birthPatience && !n.skipped && n.order.isWhole()
}

// goOnAfterAbsence voids the doubts that the farm has cast meanwhile. Call it without the node's lock.
func (n *edgeNode) goOnAfterAbsence(h hand) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.hasOutlasted() {
		return
	}
	for name, d := range maps.Clone(n.devices) {
		if !d.born && !d.goesOn || h.w.KnownTurbine(d.turbine) == nil {
			continue
		}
		since, from := d.since, h.w.Lasted(d.since)
		if n.lookAhead(h, d, from); !n.hasOutlasted() {
			return
		}
		if n.devices[name] == d && d.since == since {
			n.vouch(h, d, from)
		}
	}
	n.dropped = 0
}
