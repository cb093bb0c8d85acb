package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A primary's log has first copies that it has forgotten, or was given as the standby. Those may be on no second disk.
// It gives the recent ones another, and then goes by them as by its own. So a leg's resend after a failure costs no more than at any time.
// A twin's later copy of any other is logged. But it must show no life, or a lagging leg would hide a silence.

// unremembered says how far the log may have a turbine's samples that its firsts lack.
type unremembered struct {
	placedAt uint64
	// through is by the kinds of each lane. It has none that has not been looked at since a lane last moved.
	through map[sample.Kinds]sample.Time
}

func (u *unremembered) forget(one first) {
	if through, isKnown := u.through[one.lane]; isKnown {
		u.through[one.lane] = max(through, one.entry.Span.To)
	}
}

// oldCopies reads the log only for an entry that may have such copies: a backlog that comes in order has none.
func (k *Keeper) oldCopies(u *unremembered, table *route.Table, e *log.Entry, isPrimary bool) log.Found {
	if u.through == nil || u.placedAt != table.PlacedAt || !isPrimary { // A standby's log gets copies meanwhile.
		*u = unremembered{table.PlacedAt, map[sample.Kinds]sample.Time{}}
	}
	lane := laneOf(table, e).Kinds
	through, isKnown := u.through[lane]
	if isKnown && e.Span.From >= through {
		return log.Found{}
	}
	query := log.Query{Turbine: e.Turbine, Kinds: lane.Minus(table.OnChange(lane)), Span: e.Span, OnlyField: true}
	if !isKnown {
		through = k.loggedThrough(query)
		u.through[lane] = through
	}
	if query.Kinds, query.Stamped = query.Kinds.And(e.Kinds), true; query.Kinds == "" || e.Span.From >= through {
		return log.Found{}
	}
	found := k.log.Read(query)
	if slices.ContainsFunc(found.Entries, func(other log.Entry) bool { return other.Flags&log.Void != 0 }) {
		return log.Found{} // Samples are being moved, and dating must see each as it came.
	}
	return found
}

// recall adds to a turbine's firsts those of some old copies that are recent, and that its source stages have had or will read.
// It sends each to the standby again, at the pace of an entry that waits for them, and reports whether there were any.
func (k *Keeper) recall(f *firsts, old log.Found, like *held) (hasRecalled bool) {
	for i, e := range old.Entries {
		stamp := old.Stamps[i]
		if _, has := f.placeOf(stamp); has || e.Flags != 0 || e.Copied || sample.Time(stamp) < sample.Now()-twinsFor || f.bytes+len(e.Data) > mostTwinBytes {
			continue
		}
		h := new(*like)
		h.stamp, h.kinds, h.span, h.from = stamp, e.Kinds, reach(&e), sender{}
		k.mu.Lock()
		k.enter(h)
		k.mu.Unlock()
		k.remember(f, new(e), h, true)
		e.Copied, hasRecalled = true, true
		k.syncAndCopy(&e, h, !like.copied)
	}
	return hasRecalled
}

// withOldCopiesUnheard takes what is left of an entry, and that one's ID.
func withOldCopiesUnheard(rest *log.Entry, id log.ID, old []log.Entry) *log.Entry {
	var earlier []*log.Entry
	for i := range old {
		if old[i].Flags == 0 && old[i].ID.Whole() != id { // A taker offers an entry again when its lane moves.
			earlier = append(earlier, &old[i])
		}
	}
	if earlier == nil {
		return rest
	}
	return series.WithCopiesUnheard(rest, earlier)
}

// withCopiedLifeUnheard marks the changes and signs of life that the other leg has brought.
// An edge that is alone can't tell, and hears nothing late. It can answer none of it either, so all is sent again.
func (k *Keeper) withCopiedLifeUnheard(f *firsts, table *route.Table, e *log.Entry, p patience) *log.Entry {
	if f.lifeFrom == 0 || f.placedAt != table.PlacedAt {
		f.lifeFrom, f.placedAt = sample.Now(), table.PlacedAt
	}
	onChange := table.OnChange(e.Kinds)
	if table.Alone && p != unawaited {
		return series.WithLateUnheard(e, onChange)
	}
	if e.Span.From < f.lifeFrom+series.CopiesFrom && series.HasLateLife(e, onChange) {
		f.life.Learn(k.log.Read(series.LifeQuery(e, onChange)).Entries, e, onChange)
	}
	return f.life.Take(e, onChange)
}

// loggedThrough returns the end of the last entry that the log has for a query or any later time, or else the query's start.
func (k *Keeper) loggedThrough(query log.Query) sample.Time {
	through := query.Span.From
	query.Span.To, query.Bare, query.Unchecked = sample.Forever, true, true
	for _, e := range k.log.Read(query).Entries {
		through = max(through, e.Span.To)
	}
	return through
}
