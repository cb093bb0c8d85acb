package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// audit is how an edge makes sure that no entry in its log escapes the rules.
//
// An entry is in order if the lane's rightful primary gave it to its source stage. That stage reports it
// if it came late, and any later stage finds it in the logs. So the primary passes an entry once it is on
// two disks, and the standby passes its copy once the primary's report of that is in the ledger.
// Any other entry is a stray: its lane moved first, or it went to the wrong edge, or this edge has
// restarted. A stray is reported as late, and as replacing other samples, whether or not it was or does.
type audit struct {
	begun bool    // The entries from before this process have been looked at.
	open  []*held // By rising stamp.
	// unaudited is the entries for which open had no room. They count as strays.
	unaudited []state.Late
	lone      loneStrays
}

// mostOpen bounds the entries that wait for an audit. There is none while the farm has no leader, which can be for hours.
const mostOpen = 200_000

func (a *audit) add(h *held) {
	a.open = append(a.open, h)
	for len(a.open) > mostOpen && (a.open[0].safe || a.open[0].abandoned) {
		a.unaudited, a.open[0] = AddLate(a.unaudited, a.open[0].asStray()), nil
		a.open = a.open[1:]
	}
}

// Audit returns the strays that have come to light, and how far the log has no others. That holds as long as
// no lane has moved since the table was made. Every entry that far has been through Arrived.
// reported is what the ledger has of each edge. One goroutine may call it.
func (k *Keeper) Audit(table *route.Table, reported map[string]state.Audited) (strays []state.Late, audited state.Audited) {
	if !k.audit.begun {
		k.audit.begun = true
		last := reported[k.Self]
		_ = k.log.OnceHad(log.Stamp(last.Own)) // If the disk fails, the log goes on trying.
		k.noteLoneLost(table)
		strays = k.straysBeforeRestart(log.Stamp(last.All))
		k.checked.Store(true)
	}
	k.arriving.Lock()
	defer k.arriving.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	audited.Own = int64(k.log.Synced())
	audited.All = k.audit.lone.holdBack(audited.Own)
	strays = k.audit.lone.listAgain(strays, table.Member)
	strays, k.audit.unaudited = append(strays, k.audit.unaudited...), nil
	k.audit.open = slices.DeleteFunc(k.audit.open, func(h *held) bool {
		own, before := h.origin.edge == k.Self, int64(h.stamp)-1
		switch {
		case h.abandoned || !inOrder(table, h):
			strays = AddLate(strays, h.asStray())
			return true
		case reported[h.origin.edge].Own >= int64(h.origin.stamp):
			return true
		case own && !h.safe:
			audited.Own, audited.All = min(audited.Own, before), min(audited.All, before)
		case !own:
			audited.All = min(audited.All, before)
		}
		return false
	})
	for i := range strays {
		span, closing := &strays[i].Span, closingOf(table, &strays[i])
		span.From -= closing
		span.To += min(closing, max(0, sample.Now()-span.To)) // Nothing has been read of the future.
	}
	return strays, audited
}

// closingOf returns how far on either side of its own span a stray may have closed what seemed a silence.
func closingOf(table *route.Table, stray *state.Late) (longest sample.Time) {
	for kind := range stray.Kinds.All() {
		if stray.Field && int(kind) < len(table.Catalog.Kinds) {
			longest = max(longest, table.Shape(sample.Group{Turbine: stray.Turbine, Kind: kind}).Closing())
		}
	}
	return longest
}

func (h *held) asStray() state.Late {
	return state.Late{Turbine: h.turbine, Kinds: h.kinds, Span: h.span, Replaces: true, Stray: true, Field: h.isField}
}

func strayOf(e *log.Entry) state.Late {
	return state.Late{Turbine: e.Turbine, Kinds: e.Kinds, Span: reach(e), Replaces: true, Stray: true, Field: e.Form == log.Field}
}

// inOrder reports whether an entry was first logged by an edge that has been its rightful primary ever since.
func inOrder(table *route.Table, h *held) bool {
	for _, lane := range table.Lanes[h.turbine] {
		if lane.Kinds.Meets(h.kinds) && (lane.Rightful != h.origin.edge || lane.Since > h.origin.placedAt) {
			return false
		}
	}
	return h.primary || h.origin.edge != table.Self
}

func (k *Keeper) straysBeforeRestart(reported log.Stamp) (strays []state.Late) {
	for stamp, e := range k.log.Since(reported) {
		if stamp > k.openedAt {
			break
		}
		strays = AddLate(strays, strayOf(&e))
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if reported < k.openedAt {
		k.audit.lone.suspect(reported+1, k.openedAt)
	}
	return strays
}

// AddLate adds to a list, and joins what is alike and close together.
func AddLate(list []state.Late, late state.Late) []state.Late {
	if late.Span.Empty() || log.AreParked(late.Kinds) {
		return list
	}
	near := sample.Span{From: late.Span.From - sample.Second, To: late.Span.To + sample.Second}
	for i := range list {
		have := &list[i]
		isAlike := have.Turbine == late.Turbine && have.Replaces == late.Replaces && have.Stray == late.Stray && have.Spares == late.Spares
		if isAlike && !have.Span.Clip(near).Empty() && !widens(have, &late) && !widens(&late, have) {
			have.Kinds, have.Span, have.Field = have.Kinds.Or(late.Kinds), have.Span.Hull(late.Span), have.Field || late.Field
			return list
		}
	}
	return append(list, late)
}

// widens reports whether to join one span to another would list some of the other's kinds for much longer.
// A switch's late change bears on all the time since, and its carry may be of long before. Otherwise every rule on its turbine's other sensors would judge that again.
func widens(one, other *state.Late) bool {
	const little = 2 * sample.Second
	return !other.Kinds.Within(one.Kinds) && one.Span.Hull(other.Span).Len() > other.Span.Len()+little
}
