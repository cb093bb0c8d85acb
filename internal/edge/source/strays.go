package source

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// All of a gateway's entries are strays while its edge can't reach the primary. Its clock may step meanwhile, and that edge can tell no ledger.

// awaitStrays has the watches take what has arrived of some kinds since they last had any, if that is a while ago.
// Those kinds must be owed repairs, which then wait for it. It needs the lane's lock.
func (l *lane) awaitStrays(ctx context.Context, kinds sample.Kinds, work *sync.WaitGroup) {
	now, watched := sample.Now(), make(chan struct{})
	query := log.Query{Turbine: l.turbine, Span: sample.Span{From: now, To: now}, Arrived: true}
	for kind := range kinds.All() {
		if c := l.channel(kind); c != nil && !l.dates.batched.Has(kind) && now-l.watchedThrough(c) > records.OnTime {
			query.Kinds, query.Span.From = query.Kinds.Or(sample.KindsOf(kind)), min(query.Span.From, max(l.watchedThrough(c), now-stepSeenWithin))
			c.owed.watched = append(c.owed.watched, watched)
		}
	}
	if query.Kinds != "" {
		work.Go(func() {
			defer close(watched)
			l.watchStrays(aheadOfReviews(ctx), query, now)
		})
	}
}

func (l *lane) watchStrays(ctx context.Context, query log.Query, now sample.Time) {
	strays := l.Keeper.Gather(ctx, query).OnlyElsewhere()
	slices.SortFunc(strays, func(a, b log.Entry) int {
		return cmp.Or(cmp.Compare(a.Arrived, b.Arrived), cmp.Compare(a.ID.Taker, b.ID.Taker), cmp.Compare(a.ID.Number, b.ID.Number))
	})
	l.lock()
	defer l.unlock()
	strays = slices.DeleteFunc(strays, func(e log.Entry) bool { return !l.dates.note(&e) || !l.isUnwatched(&e) })
	for _, e := range slices.CompactFunc(strays, func(a, b log.Entry) bool { return a.ID == b.ID }) {
		l.watchUnread(&e, now)
		for _, c := range l.fed {
			if e.Kinds.Has(c.group.Kind) && c.beginWatch() {
				c.watchJump(&e, now)
			}
		}
	}
}

// isUnwatched reports whether an entry came after all that the watches have had of its kinds.
func (l *lane) isUnwatched(e *log.Entry) bool {
	return !slices.ContainsFunc(l.all, func(c *channel) bool {
		return e.Kinds.Has(c.group.Kind) && !c.shape.OnChange && e.Arrived <= l.watchedThrough(c)
	})
}

// watchedThrough returns the last arrival of a channel that the watches have had, or else its start.
func (l *lane) watchedThrough(c *channel) sample.Time { return max(c.watched, sample.At(c.began)) }

// awaitsDates reports whether snapshots of a span are to wait, though the ledger has yet to hear of that.
func (c *channel) awaitsDates(span sample.Span) bool {
	c.lock()
	defer c.unlock()
	for hole, w := range c.waits.unreported {
		if hole.Group == c.group || hole.Group.Kind == unreadKinds && len(c.readers) == 0 && w.Kinds.Has(c.group.Kind) {
			if span.To > w.Hole.From && span.To <= w.Reached && sample.Now() < w.HeldUntil {
				return true
			}
		}
	}
	return false
}
