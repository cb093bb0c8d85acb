package mqtt

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// Where a birth may have been missed, an alias can still be read by the last that was not. It then counts as the name that it had there.

// faith says whether it is.
type faith uint8

const (
	untrusted faith = iota
	// guessed is for inherited credentials, once no birth has come for birthPatience. Their samples have a mark, which the wait only spares them.
	guessed
	fixed // The site has declared that.
)

// recollection is what a node needs for that. Any birth ends it.
type recollection struct {
	isGuessing bool
	trusted    faith // When the clerk last looked.
	// tables has the aliases of the devices that have had no birth here. One is nil while the clerk looks for it.
	tables map[string]*device
}

func newRecollection() *recollection { return &recollection{tables: map[string]*device{}} }

func (n *edgeNode) trust(w *field.Write) faith {
	switch {
	case w.HasFixedAliases():
		return fixed
	case n.book.last.isGuessing && w.MayGuessAliases():
		return guessed
	}
	return untrusted
}

// lastAliases returns those of a device's last birth. If the ledger has no roster, that is nil until the clerk has looked in the logs.
func (n *edgeNode) lastAliases(w *field.Write, name string, d *device) *device {
	last := n.book.last
	if d.born {
		return d
	}
	if _, isSought := last.tables[name]; !isSought {
		last.tables[name], n.book.isDue = n.rostered(w, name), true
	}
	d.last = cmp.Or(last.tables[name], d.last)
	return last.tables[name]
}

// noteTrust reads what has waited, once the aliases count.
func (n *edgeNode) noteTrust(h hand) {
	last := n.book.last
	last.isGuessing = h.w.MayGuessAliases() && (last.isGuessing || n.awaitsInVain(h.w.Arrived))
	was := last.trusted
	if last.trusted = n.trust(h.w); last.trusted <= was {
		return
	}
	n.book.shelf.reopen()
	held := n.held
	n.held, n.heldBytes, n.book.isDue = nil, 0, true
	for _, m := range held {
		n.deliver(h, m)
	}
}

// awaitsInVain reports whether data has waited for too long: after a gap, or else on connections that can't ask for a birth.
func (n *edgeNode) awaitsInVain(now sample.Time) bool {
	mayAsk := func(l *link) bool { return l.canAsk || now-l.connected < birthPatience }
	isBroken := n.born && !n.order.isWhole()
	if !isBroken && (len(n.links) == 0 || n.asked != 0 || slices.ContainsFunc(n.links, mayAsk)) {
		return false
	}
	for _, e := range n.book.entries {
		if (isBroken || e.isOwn) && e.waits(now) && e.Came > n.birth.Came && now-e.Logged >= birthPatience {
			return true
		}
	}
	return false
}

// nameByLast gives a metric that has only an alias the name and type that it last had. It reports false for one that is not to be read.
func (r *reader) nameByLast(m *metric) bool {
	if len(m.name) > 0 || !m.hasAlias {
		if entry := r.last.byName[string(m.name)]; entry != nil && r.trust == fixed && !m.selfContained() {
			m.datatype = cmp.Or(entry.datatype, entry.implied)
		}
		return true
	}
	entry := r.last.byAlias[m.alias]
	if m.parent != nil {
		entry = nil
		if parent := r.last.byName[string(m.parent.name)]; parent != nil {
			entry = parent.members[m.alias]
		}
	}
	switch {
	case entry == nil:
		return true
	case entry.name == nil && m.valueField != 0: // Only a summary is left of its birth.
		r.w.Malformed(r.place, fmt.Errorf("the alias %d was no sensor's in its device's last birth", m.alias))
	}
	m.name, m.datatype, m.isByLast = entry.name, cmp.Or(entry.datatype, entry.implied), true
	return entry.name != nil
}
