package mqtt

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Each of a twin's clients is followed by itself, under a key of its own. So a node's key changes when its gateway is declared a twin,
// or no longer, and with its client's id. The births under its other keys are its kin. They stand in where it has none.

// plain returns the id that the node has while its gateway is no twin.
func (id *nodeID) plain() *nodeID { return &nodeID{Who: id.Who, Group: id.Group, Node: id.Node} }

// legsKey is where each of a twin's clients parks a copy of its births.
func (id *nodeID) legsKey(w *field.Write) uint64 { return w.NodeKey(id.name() + "\x00") }

// parkBirth logs one, with what the ledger has of the last.
func (n *edgeNode) parkBirth(w *field.Write, m *incoming, isRelayed bool) {
	source := n.source(m.Device)
	b := parkedBirth{Slip: m.slip, Payload: m.payload, BdSeq: n.bdSeq, Before: w.Declared(source), Digest: w.DeclaredDigest(source), IsRelayed: isRelayed}
	if b.Implied = n.impliedIn(w, &m.message); b.Before == nil {
		if last := n.rostered(w, m.Device); last != nil {
			b.Before = last.summary(w, w.KnownTurbine(last.turbine), noBdSeq)
		} else {
			b.Before = w.Declared(n.plain().source(m.Device))
		}
	}
	record := records.Marshal(b)
	if w.Park(n.key, log.ParkedBirths, record); n.Client != "" {
		w.Park(n.legsKey(w), log.ParkedBirths, record)
	}
}

// kinBirths returns each device's that were logged in a span, as they came. Some may be the node's own.
func (d *desk) kinBirths(logged sample.Span) (births map[string][]*parkedBirth, isWhole bool) {
	keys := []uint64{d.n.legsKey(d.w)}
	if d.n.Client != "" {
		keys = append(keys, d.w.NodeKey(d.n.name()))
	}
	return d.birthsUnder(logged, keys...)
}

func (n *edgeNode) mayHaveKin(w *field.Write) bool { return n.Client != "" || w.IsTwin() }

// watchKin is for data that waits under a key which gets no more messages. Nothing tells its clerk of a birth under another.
func (n *edgeNode) watchKin(d *desk) {
	b, now := &n.book, d.w.Arrived
	n.mu.Lock()
	isDue := n.mayHaveKin(d.w) && b.through < b.lastWaiting && now-b.lastLogged > inFlight && now-b.kinWatched >= reloadEvery
	n.mu.Unlock()
	if !isDue {
		return
	}
	// Only the clerk touches kinWatched.
	births, isWhole := d.kinBirths(sample.Span{From: max(0, b.kinWatched-2*inFlight), To: sample.Forever})
	if isWhole {
		b.kinWatched = now
	}
	if len(births) > 0 {
		n.mu.Lock()
		defer n.mu.Unlock()
		b.isDue, b.lastEvent = true, max(b.lastEvent, 1)
		b.shelf.reopen()
	}
}

// readKin follows readBirths.
func (s *settlement) readKin() {
	if !s.n.mayHaveKin(s.w) {
		return
	}
	kin, isWhole := s.kinBirths(sample.Span{To: sample.Forever})
	s.kin, s.isWhole = kin, s.isWhole && isWhole
	for device, own := range s.births {
		kin[device] = slices.DeleteFunc(kin[device], func(b *parkedBirth) bool {
			return slices.ContainsFunc(own, func(o *parkedBirth) bool { return o.Slip.id() == b.Slip.id() })
		})
		// Another leg may have had its first birth sooner, so that the ledger already had that as the last.
		if at := slices.IndexFunc(kin[device], own[0].isCopyOf); at >= 0 && kin[device][at].Slip.Came < own[0].Slip.Came {
			own[0].Before = kin[device][at].Before
		}
	}
}

func (b *parkedBirth) isCopyOf(other *parkedBirth) bool { return b.Slip.Hash == other.Slip.Hash }

// kinAround fills in the births that a slip's run lacks. Either leg may be far behind, so arrivals alone show nothing.
func (s *settlement) kinAround(e *entry, r *run) {
	hasBefore := r.before != nil
	for _, b := range s.kin[e.Device] {
		isAfter := e.isAfter(&b.Slip)
		switch {
		case r.next != nil && b.isCopyOf(r.next):
			return
		case e.IsStamped && b.Slip.IsStamped && isAfter != (e.Stamp >= b.Slip.Stamp):
		case isAfter && !hasBefore:
			r.before = b
		case !isAfter && s.isLeft:
			r.next = cmp.Or(r.next, b)
			return
		}
	}
}
