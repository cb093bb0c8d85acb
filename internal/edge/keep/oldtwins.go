package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A primary's log has first copies that it has forgotten, or was given as the standby. Those may be on no second disk, so a
// twin's later copy is logged. But it must show no life, or a lagging leg would hide a silence.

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

// withOldCopiesUnheard reads the log only for an entry that may have such copies: a backlog that comes in order has none.
func (k *Keeper) withOldCopiesUnheard(u *unremembered, table *route.Table, e *log.Entry) *log.Entry {
	if u.through == nil || u.placedAt != table.PlacedAt {
		*u = unremembered{table.PlacedAt, map[sample.Kinds]sample.Time{}}
	}
	lane := laneOf(table, e).Kinds
	through, isKnown := u.through[lane]
	if isKnown && e.Span.From >= through {
		return e
	}
	query := log.Query{Turbine: e.Turbine, Kinds: periodicOf(table, lane), Span: e.Span, OnlyField: true}
	if !isKnown {
		through = k.loggedThrough(query)
		u.through[lane] = through
	}
	if query.Kinds = query.Kinds.And(e.Kinds); query.Kinds == "" || e.Span.From >= through {
		return e
	}
	var earlier []*log.Entry
	for _, other := range k.log.Read(query).Entries {
		if other.Flags&log.Void != 0 { // Samples are being moved, and dating must see each as it came.
			return e
		}
		if other.Flags == 0 && other.ID.Whole() != e.ID { // A taker offers an entry again when its lane moves.
			earlier = append(earlier, &other)
		}
	}
	return series.WithCopiesUnheard(e, earlier)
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

func periodicOf(table *route.Table, kinds sample.Kinds) sample.Kinds {
	return sample.KindsOf(slices.DeleteFunc(slices.Collect(kinds.All()), func(kind sample.KindID) bool { return table.Catalog.Kinds[kind].OnChange })...)
}
