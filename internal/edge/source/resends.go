package source

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// The log keeps a field gateway's resends, but watches and feeds get each sample once. So a resend is no doubt, and no late input.

// resending is what a channel knows of where its entries come from.
type resending struct {
	lastTakers [2]uint64
	wasResent  bool // Some of its last entry was.
	// resent has the last samples that have been resent, as far as those follow on from each other.
	resent sample.Span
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
	if l.sifted.Forget(now); furthest.mayHaveHad(e, now) && len(l.dates.clocks) == 0 && l.dates.copies == nil {
		news = l.withoutResends(e, now)
	}
	if takers := &furthest.lastTakers; takers[0] != e.ID.Taker {
		takers[0], takers[1] = e.ID.Taker, takers[0]
	}
	if furthest.wasResent = news != e; furthest.wasResent {
		if !furthest.touchesResent(e) {
			furthest.resent = sample.Span{}
		}
		furthest.resent = furthest.resent.Hull(e.Span)
		l.hearResend(e, news)
	}
	return news
}

func (r *resending) touchesResent(e *log.Entry) bool {
	return e.Span.From <= r.resent.To+dating.Tolerance && e.Span.To >= r.resent.From-dating.Tolerance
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
	case overlap <= 0:
		return false
	case overlap > longestHoldUp: // A backlog that comes beside live samples is not, unless its gateway has begun again.
		return c.lastTakers[0] != e.ID.Taker || c.touchesResent(e)
	default:
		return !slices.Contains(c.lastTakers[:], e.ID.Taker) || overlap > jitter && now-e.Span.From > dating.Tolerance
	}
}

// withoutResends reads no entry that is known only to repeat others, so it costs the same however often a span has come.
func (l *lane) withoutResends(e *log.Entry, now sample.Time) *log.Entry {
	query := log.Query{Turbine: l.turbine, OnlyField: true, Stamped: true}
	var shapes []series.Shape
	for kind := range e.Kinds.All() {
		if c := l.channel(kind); c != nil && !c.shape.OnChange {
			shapes, query.Kinds = append(shapes, c.shape), query.Kinds.Or(sample.KindsOf(kind))
		}
	}
	query.Span = series.ResendReach(e, shapes)
	var others []series.Logged
	for _, part := range l.sifted.Narrow(query) {
		had := l.Keeper.Local(part)
		for i := range had.Entries {
			other := &had.Entries[i]
			mayBeOriginal := other.Arrived == e.Arrived && other.ID != e.ID && other.Flags == 0 // Of a move, which is about to void it.
			switch {
			case other.Flags&log.Void != 0, mayBeOriginal:
				return e
			case !other.Copied: // No source stage is given those.
				others = append(others, series.Logged{Entry: other, Stamp: had.Stamps[i]})
			}
		}
	}
	slices.SortFunc(others, func(a, b series.Logged) int { return cmp.Compare(b.Stamp, a.Stamp) })
	others = slices.CompactFunc(others, func(a, b series.Logged) bool { return a.Stamp == b.Stamp })
	// A taker offers an entry again when its lane moves, so the log may have it twice.
	if i := slices.IndexFunc(others, func(other series.Logged) bool { return other.ID == e.ID }); i >= 0 {
		others = slices.Delete(others, i, i+1)
	}
	if !slices.ContainsFunc(others, func(other series.Logged) bool { return !other.Span.Clip(e.Span).Empty() }) {
		return e
	}
	return l.sifted.WithoutResends(e, others, shapes, now)
}

// intake returns which a channel's feed is to have of an entry and its news, or nil. A resend counts as a sign of life, and as a hearing.
// That needs its samples only if some are timely.
func (c *channel) intake(e, news *log.Entry) *log.Entry {
	if news != e && (c.shape.OnChange || c.table.OnTheClock[c.group] && (c.feed == nil || !series.IsHeardOnArrival(e))) {
		news = e
	}
	if news == nil || !news.Kinds.Has(c.group.Kind) {
		return nil
	}
	return news
}

// hearResend gives an entry's hearing to the tests of silence whose feeds get only its news. It lists that as late if they have passed it.
func (l *lane) hearResend(e, news *log.Entry) {
	var behind []sample.KindID
	for _, c := range l.fed {
		if !e.Kinds.Has(c.group.Kind) || !c.table.OnTheClock[c.group] || c.intake(e, news) == e {
			continue
		}
		c.feed.HearResend(e)
		if c.idleUntil = 0; e.Arrived <= max(c.feed.HeardThrough(), c.served) {
			behind = append(behind, c.group.Kind)
		}
	}
	if behind != nil {
		l.noteLanding(e, &landing{plain: behind, span: sample.Span{From: e.Arrived - 1, To: e.Arrived}})
	}
}
