package source

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// The log keeps a field gateway's resends, but watches and most feeds get each sample once. So a resend is no doubt, and no late input.

// resending is what a channel knows of where its entries come from.
type resending struct {
	lastTakers [2]uint64
	wasResent  bool // Some of its last entry was.
}

// newsIn returns what an entry has that this edge's log had not, as far as that is proved, or nil for nothing.
func (l *lane) newsIn(e *log.Entry, now sample.Time) *log.Entry {
	if e.Form != log.Field || e.Flags != 0 {
		return e
	}
	furthest := l.furthestOf(e.Kinds)
	if furthest == nil {
		return e
	}
	news := e
	if furthest.mayHaveHad(e, now) && len(l.dates.clocks) == 0 && l.dates.copies == nil {
		news = l.withoutResends(e)
	}
	if takers := &furthest.lastTakers; takers[0] != e.ID.Taker {
		takers[0], takers[1] = e.ID.Taker, takers[0]
	}
	furthest.wasResent = news != e
	return news
}

// furthestOf returns the periodic channel that has got furthest, of those of some kinds, or nil.
func (l *lane) furthestOf(kinds sample.Kinds) (furthest *channel) {
	for _, c := range l.all {
		if (furthest == nil || c.reached > furthest.reached) && !c.shape.OnChange && kinds.Has(c.group.Kind) {
			furthest = c
		}
	}
	return furthest
}

// mayHaveHad reports whether an entry is worth a read of the log. Live ones often overlap, since each sensor has its own times.
func (c *channel) mayHaveHad(e *log.Entry, now sample.Time) bool {
	const jitter = 20 * sample.Millisecond
	switch overlap := c.reached - e.Span.From; {
	case c.reached == 0, c.wasResent: // As the standby, this edge may have had more than the channel has.
		return true
	case overlap <= 0 || overlap > longestHoldUp:
		return false
	default:
		return !slices.Contains(c.lastTakers[:], e.ID.Taker) || overlap > jitter && now-e.Span.From > dating.Tolerance
	}
}

func (l *lane) withoutResends(e *log.Entry) *log.Entry {
	query := log.Query{Turbine: l.turbine, Span: e.Span}
	var shapes []series.Shape
	for kind := range e.Kinds.All() {
		if c := l.channel(kind); c != nil && !c.shape.OnChange {
			shapes, query.Kinds = append(shapes, c.shape), query.Kinds.Or(sample.KindsOf(kind))
			query.Span.From = min(query.Span.From, e.Span.From-min(c.shape.Period*3/2, sample.Second))
		}
	}
	had := l.Keeper.Local(query).Entries
	var others []*log.Entry
	for i := range had {
		other := &had[i]
		mayBeOriginal := other.Arrived == e.Arrived && other.ID != e.ID && other.Flags == 0 // Of a move, which is about to void it.
		switch {
		case other.Flags&log.Void != 0, mayBeOriginal:
			return e
		case !other.Copied: // No source stage is given those.
			others = append(others, other)
		}
	}
	// A taker offers an entry again when its lane moves, so the log may have it twice.
	if i := slices.IndexFunc(others, func(other *log.Entry) bool { return other.ID == e.ID }); i >= 0 {
		others = slices.Delete(others, i, i+1)
	}
	return series.WithoutResends(e, others, shapes)
}

// intake returns which a channel's feed is to have of an entry and its news, or nil. A resend counts as a hearing, and as a sign of life.
func (c *channel) intake(e, news *log.Entry) *log.Entry {
	if news != e && (c.shape.OnChange || c.table.OnTheClock[c.group]) {
		news = e
	}
	if news == nil || !news.Kinds.Has(c.group.Kind) {
		return nil
	}
	return news
}
